"""The recipes of the runbook and of three-copies.md for lost disks and machines, with three copies."""

import shutil
import signal

from _moves import finish
from _recipes import PATIENCE, Recipes
from world import eventually


def case() -> None:
    with Recipes() as w:
        nodes = w.found()
        w.stop("n1")
        w.stop("n0")
        w.start("n0")
        assert w.writes("n0", "first", PATIENCE), f"the primary waits for a replica that is down: {w.status('n0')}"
        w.start("n1")
        w.check("a restart beside one replica", nodes)

        for node in ("n0", "n2"):
            w.stop(node)
            shutil.rmtree(w.dir(node) / "data/peers/x")
            w.start(node)
            w.check(f"setting {node} aside", nodes)

        backup, url = w.top / "x.zip", f"--url=http://127.0.0.1:{w.port['n2']}"
        w.cli("backup", "--at=x", url, "--token", w.peers["x"]["owner_token"], backup)
        for node in nodes:
            w.stop(node)
            shutil.rmtree(w.dir(node) / "data/peers/x")
        w.cli("restore", backup, w.dir("n0"))
        w.start(*nodes)
        w.check("a restore", nodes)

        w.stop("n1", signal.SIGKILL)
        w.bring("a", nodes := ["n0", "a", "n2"], "--former-is-off")
        w.check("a lost replica", nodes)

        w.stop("n0", signal.SIGKILL)
        w.bring("b", nodes := ["b", "a", "n2"], "--former-is-off")
        w.check("a lost primary and a new one", nodes)

        w.stop("b", signal.SIGKILL)
        w.bring("c", nodes := ["n2", "a", "c"], "--former-is-off")
        w.check("a lost primary and a promotion", nodes)

        w.stop("n2", signal.SIGKILL)
        w.stop("a", signal.SIGKILL)
        w.bring("d", nodes := ["c", "d"], "--former-is-off", "--survivor-is-complete")
        place = eventually(lambda: w.asked_place("c"), PATIENCE)
        w.place(nodes, "--former-is-off", "--survivor-is-complete", "--go-on-from", place)
        w.check("a lost primary and a lost replica", nodes)


finish(case)
