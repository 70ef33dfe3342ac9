"""B1701: a primary is upgraded, takes a write, and goes back to its snapshot from before, with release 0.2.0.

In the control it is never upgraded.
"""

import shutil

from _operations import NEW, Site, main
from releases import RELEASE_0_2_0, launcher_of


def case(trigger: bool) -> str | None:
    old = launcher_of(RELEASE_0_2_0)
    with Site(launcher=old) as w:
        w.up()
        w.rules("n0")
        w.stop("n0")
        shutil.copytree(w.dir("n0"), w.top / "snapshot")
        w.launcher = NEW if trigger else old
        w.start("n0")
        w.need("n0", "n1")
        w.add(f=[["later"]])

        w.stop("n0")
        shutil.rmtree(w.dir("n0"))
        shutil.copytree(w.top / "snapshot", w.dir("n0"))
        w.launcher = old
        w.start("n0")
        if not w.paired("n0", "n1"):
            return f"the primary does not catch up: {w.status('n0').get('reason')}"
        return None if w.query("n0")[:2] == ("complete", ["later"]) else "the write is lost"


main(case)
