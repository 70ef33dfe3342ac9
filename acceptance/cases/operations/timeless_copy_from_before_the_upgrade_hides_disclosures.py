"""B1955: as B1844, but the copy of the folder that 0.2.0 left does not keep the files' times, as with `cp -r`.

In the control this release left it.
"""

import shutil
import signal

from _operations import Site, main
from releases import RELEASE_0_2_0, launcher_of
from world import NEW


def case(trigger: bool) -> str | None:
    with Site(launcher=launcher_of(RELEASE_0_2_0) if trigger else NEW) as w:
        w.up()
        w.rules("n0")
        w.write("n0", "a")
        w.down()
        saved = shutil.copytree(w.dir("n0"), w.top / "saved", copy_function=shutil.copy)
        shutil.rmtree(saved / "data/peers")
        w.up(NEW)
        w.query("n0", token=w.peers["x"]["auditor_token"])
        if "auditor" not in w.show("disclosures").stdout:
            raise RuntimeError("the read was not logged")
        w.stop("n0", signal.SIGKILL)
        shutil.rmtree(w.dir("n0"))
        shutil.copytree(saved, w.dir("n0"), copy_function=shutil.copy)
        w.start("n0")
        w.need("n0", "n1")
        return None if "entries were lost" in w.show("disclosures").stdout else "the log has no read and no gap"


main(case)
