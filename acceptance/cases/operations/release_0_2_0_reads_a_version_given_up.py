"""B1358: a node of 0.2.0 answers complete, with other rows, at a version that its upgraded partner has given up.

In the control both nodes run this release.
"""

import shutil

from _operations import NEW, Site, main
from releases import RELEASE_0_2_0, launcher_of
from world import eventually


def case(trigger: bool) -> str | None:
    with Site() as w:
        w.up()
        w.rules("n0")
        w.write("n0", "kept")
        w.at("backup", w.top / "x.zip")
        version = w.write("n0", "lost")
        w.down()
        for node in w.port:
            shutil.rmtree(w.dir(node) / "data/peers/x")
        w.cli("restore", w.top / "x.zip", w.dir("n0"))
        w.start("n0", "n1")
        w.go_on("n0", "n1")
        w.need("n0", "n1")
        w.stop("n1")
        w.launcher = launcher_of(RELEASE_0_2_0) if trigger else NEW
        w.start("n1")
        if not eventually(lambda: w.query("n1")[0] == "complete", 40):
            raise RuntimeError("n1 does not answer")
        status, rows, _ = w.query("n1", as_of={"x": version})
        return f"version {version} was kept and lost, and is now {rows}" if status == "complete" else None


main(case)
