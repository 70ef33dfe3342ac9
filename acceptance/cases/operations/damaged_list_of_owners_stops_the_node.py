"""B1359: one flipped bit in `owners.txt`, which a node writes itself, keeps it from starting.

In the control the file is not damaged.
"""

from _operations import Site, main
from world import eventually


def case(trigger: bool) -> str | None:
    with Site() as w:
        w.up()
        w.stop("n0")
        owners = bytearray((w.dir("n0") / "owners.txt").read_bytes())
        owners[10] ^= 0x80 * trigger
        (w.dir("n0") / "owners.txt").write_bytes(owners)
        w.start("n0")
        eventually(lambda: w.procs["n0"].poll() is not None or w.status("n0").get("paired"), 40)
        return None if w.status("n0").get("paired") else (w.top / "n0.log").read_text().splitlines()[-1]


main(case)
