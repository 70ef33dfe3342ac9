"""Light queries should not get 429 while a copy is moved.

It runs one scenario of ../../promise-check, and so needs root, nftables and about six cores.
"""

from _scenario import conclude

conclude("move --seed 5205 --as-listed", "P52/busy_elsewhere")
