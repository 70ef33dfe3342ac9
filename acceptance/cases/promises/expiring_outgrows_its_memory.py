"""`expiring` should not end with `limit` on nodes that can audit the same parts.

It runs one scenario of ../../promise-check, and so needs root, nftables and about six cores.
"""

from _scenario import conclude

conclude("big-walks --seconds 0 --seed 930012", "P50/limit")
