#!/usr/bin/env python3
"""On small data, a returning node should serve within 20 s (P48). When ten nodes on five busy cores start at once under a light load,
with no class data from `peerlog train`, some take longer. It depends on the machine, so this case does not always show its bug.

It runs one scenario of ../../promise-check, and so needs root, nftables and about seven cores.
"""

from _scenario import conclude

conclude("crash --seed 6101 --tuned --seconds 0", "P48/recovery")
