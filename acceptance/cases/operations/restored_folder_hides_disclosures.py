"""B1557: a node that is rebuilt from a copy of its folder, as the runbook says, loses disclosures with no gap.

The copy is made while the node is stopped. In the control it is made after a kill.
"""

import shutil
import signal

from _operations import Site, main
from world import eventually


def case(trigger: bool) -> str | None:
    with Site() as w:
        w.up()
        w.rules("n0")
        w.stop("n0", signal.SIGTERM if trigger else signal.SIGKILL)
        shutil.copytree(w.dir("n0"), w.top / "saved", ignore=shutil.ignore_patterns("peers"))
        w.start("n0")
        w.need("n0", "n1")
        w.add(f=[["bill"]])
        if not eventually(lambda: w.query("n0", token=w.peers["x"]["auditor_token"])[1], 20):
            raise RuntimeError("the auditor read nothing")
        w.stop("n0", signal.SIGKILL)
        shutil.rmtree(w.dir("n0"))
        shutil.copytree(w.top / "saved", w.dir("n0"))
        w.start("n0")
        w.need("n0", "n1")
        if not eventually(lambda: w.http("n0", "x", "GET", "/disclosures")[0] == 200, 20):
            raise RuntimeError("the log can't be read")
        log = w.show("disclosures").stdout
        return None if "auditor" in log or "lost" in log else "the log has neither the read nor a gap"


main(case)
