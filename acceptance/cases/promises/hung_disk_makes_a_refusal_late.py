"""A verdict or a refusal should come within a second of the deadline, also while a node's disk reads hang.

It runs one scenario of ../../promise-check, and so needs root, nftables, strace and about six cores.
"""

from _scenario import conclude

conclude("hung --seed 910135", "P35/")
