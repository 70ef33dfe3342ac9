#!/usr/bin/env python3
"""Under overload, the nodes should go on completing at least half as many queries as they can (P52). At ten times
their capacity, one run completed 48%. Most runs do better, so this case seldom shows its bug.

It runs one scenario of ../../promise-check, and so needs root, nftables and about seven cores.
"""

from _scenario import conclude

conclude("overload --seed 5125 --tuned", "P52/goodput")
