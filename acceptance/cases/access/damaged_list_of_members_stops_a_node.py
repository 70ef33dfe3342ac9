"""B1157: one bad byte in `members.txt`, which the node writes itself, keeps it from starting. The control changes none."""

from _access import CONTROL, conclude
from world import World

with World() as w:
    w.start("n0", "n1")
    w.need("n0", "n1")
    w.stop("n1")
    members = w.dir("n1") / "members.txt"
    saved = bytearray(members.read_bytes())
    saved[20] ^= 0 if CONTROL else 0x80
    members.write_bytes(saved)
    w.start("n1")
    is_serving = w.paired("n0", "n1", seconds=20)
    conclude("it serves", (w.top / "n1.log").read_text().splitlines()[-1], is_serving)
