"""B1560: a restored backup's unconfirmed write is served under the number of another, acknowledged write.

The replica is down, a write gets 503, and the primary is backed up and loses its disk. The peer goes on from the replica.
Later both disks are lost, and that backup is restored. In the control the backup is from before the failed write.
"""

import shutil
import signal

from _operations import Site, main
from world import eventually


def lose_disks(w: Site, *nodes: str) -> None:
    w.down()
    for node in nodes:
        shutil.rmtree(w.dir(node) / "data/peers/x")


def answer_at(w: Site, version: int) -> tuple:
    if not eventually(lambda: w.query("n0")[0] == "complete", 30):
        raise RuntimeError("the peer does not answer")
    return w.query("n0", as_of={"x": version})[:2]


def case(trigger: bool) -> str | None:
    with Site() as w:
        w.up()
        w.rules("n0")
        w.at("backup", w.top / "x.zip")
        w.procs["n1"].send_signal(signal.SIGSTOP)
        w.write("n0", "never confirmed")
        w.stop("n1", signal.SIGKILL)
        if trigger:
            w.at("backup", w.top / "x.zip")
        lose_disks(w, "n0")
        w.up()
        version = w.add(f=[["acknowledged"]])
        before = answer_at(w, version)
        lose_disks(w, "n0", "n1")
        w.cli("restore", w.top / "x.zip", w.dir("n0"))
        w.start("n0", "n1")
        w.go_on("n0", "n1")
        w.need("n0", "n1")
        after = answer_at(w, version)
        print(f"version {version} was {before}, and is {after}; the peer is at", w.status("n0")["version"])
        return "one version names two states" if after[0] == "complete" and after != before else None


main(case)
