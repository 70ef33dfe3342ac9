"""One token's flood should be refused before other tokens are. It shows in about one run of three.

It runs one scenario of ../../promise-check, and so needs root, nftables and about six cores.
"""

from _scenario import conclude

conclude("hog --seed 940205", "P54/")
