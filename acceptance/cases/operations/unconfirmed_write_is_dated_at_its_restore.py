"""B1559: a backup whose last write was not confirmed makes old facts look freshly loaded when it is restored.

In the control that write is confirmed before the replica hangs.
"""

import shutil
import signal
import time

from _operations import Site, main


def case(trigger: bool) -> str | None:
    with Site() as w:
        w.up()
        w.rules("n0")
        if trigger:
            w.procs["n1"].send_signal(signal.SIGSTOP)
        w.write("n0", "last")
        w.stop("n1", signal.SIGKILL)
        w.at("backup", w.top / "x.zip")
        w.down()
        time.sleep(10)
        silent_since = time.time() - 8
        for node in w.port:
            shutil.rmtree(w.dir(node) / "data/peers/x")
        w.cli("restore", w.top / "x.zip", w.dir("n0"))
        w.up()
        print(w.query("n0")[:2], "at version", w.status("n0")["version"])
        code, health = w.http("n0", "x", "GET", f"/health?stale_after_ms={1000 * (time.time() - silent_since):.0f}")
        if code != 200:
            raise RuntimeError(health)
        return None if "feed_stopped" in health else "the feed seems live, with no write since the backup"


main(case)
