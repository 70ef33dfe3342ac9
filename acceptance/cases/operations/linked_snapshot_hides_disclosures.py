"""B1960: a node's folder is put back from a snapshot of hard links, and loses disclosures with no gap.

The snapshot is made as `cp -al` makes it, while the node is stopped. In the control its files are copies.
"""

import os
import shutil

from _operations import Site, main
from world import eventually


def case(trigger: bool) -> str | None:
    with Site() as w:
        w.up()
        w.rules("n0")
        w.stop("n0")
        shutil.copytree(
            w.dir("n0"),
            w.top / "saved",
            ignore=shutil.ignore_patterns("peers"),
            copy_function=os.link if trigger else shutil.copy2,
        )
        w.start("n0")
        w.need("n0", "n1")
        w.add(f=[["bill"]])
        if not eventually(lambda: w.query("n0", token=w.peers["x"]["auditor_token"])[1], 60):
            raise RuntimeError("the auditor read nothing")
        w.stop("n0")
        shutil.rmtree(w.dir("n0"))
        (w.top / "saved").rename(w.dir("n0"))
        w.start("n0")
        w.need("n0", "n1")
        if not eventually(lambda: w.http("n0", "x", "GET", "/disclosures")[0] == 200, 60):
            raise RuntimeError("the log can't be read")
        log = w.show("disclosures").stdout
        return None if "auditor" in log or "lost" in log else "the log has neither the read nor a gap"


main(case)
