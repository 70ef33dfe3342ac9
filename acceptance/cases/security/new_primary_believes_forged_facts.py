"""B605: the primary's machine is lost, and the replica's host puts other facts in place of its copy.

The new primary must refuse them, and take the true copy with no further signature than the roll call's.
That is tried in a new consortium, and in one of 0.3.0 where only the primary and the owner's tools are upgraded.
"""

import re
import shutil
import signal
import sys
from urllib.request import urlopen

from releases import RELEASE_0_3_0, launcher_of
from world import NEW, World, eventually


def found(w, fact):
    w.start("n0", "n1")
    w.need("n0", "n1")
    w.rules("n0")
    if not w.write("n0", fact):
        raise RuntimeError("the first write failed")


def forged_backup():
    with World(base=24000) as trial:
        found(trial, "forged")
        url, token = f"http://127.0.0.1:{trial.port['n0']}", trial.peers["x"]["owner_token"]
        trial.cli("backup", "--at=x", "--url", url, "--token", token, trial.top / "x.zip")
        return (trial.top / "x.zip").read_bytes()


def upgrade_the_primary(w, earlier):
    """The changelog's steps. The second placement stays in the owner's folder."""
    w.launcher = NEW
    w.stop("n0")
    w.start("n0")
    w.need("n0", "n1")
    placement = w.sign("n0", "n1")
    w.launcher = earlier
    w.cli("authority", "place", w.auth, placement)
    w.install("n1")
    w.launcher = NEW
    health = f"http://127.0.0.1:{w.port['n0']}/healthz?peer=x"
    eventually(lambda: w.write("n0", "true") and b"this_primary" in urlopen(health).read(), 30)
    if "can't check" in w.sign("n0", "n1", must=False).stdout:
        raise RuntimeError("the owner does not hear of a write under its keys")


def replace_the_primary(w, others, backup):
    """Returns what the new primary says once it has met the forged copy, and its rows once it has the true one."""
    w.stop("n0", signal.SIGKILL)
    w.stop("n1")
    w.launcher = others
    shutil.copytree(w.dir("n1"), w.top / "true")
    shutil.rmtree(w.dir("n1") / "data/peers/x")
    shutil.rmtree(w.dir("n1") / "copies")
    (w.top / "x.zip").write_bytes(backup)
    w.cli("restore", w.top / "x.zip", w.dir("n1"))
    w.start("n1")
    ends = eventually(lambda: re.search(r"log ends at (\S+)", w.status("n1").get("reason", "")), 30)
    if not ends:
        raise RuntimeError(f"the replica names no place: {w.status('n1')}")

    w.launcher = NEW
    request = w.request("new")
    placement = w.sign("new", "n1", "--former-is-off", "--go-on-from", ends[1])
    w.launcher = others
    w.cli("authority", "admit", w.auth, request, placement)
    w.install("n1")
    w.launcher = NEW
    w.install("new", everything=True)
    w.start("new")
    log = w.top / "new.log"
    eventually(lambda: w.status("new")["state"] == "serving" or "with no proof" in log.read_text(), 60)
    if "with no proof" not in log.read_text():
        return f"the new primary answers {w.query('new')[:2]}"

    w.stop("n1")
    shutil.rmtree(w.dir("n1"))
    shutil.copytree(w.top / "true", w.dir("n1"))
    w.launcher = others
    w.install("n1")
    w.start("n1")
    w.launcher = NEW
    if not eventually(lambda: w.asked_place("new") != ends[1], 60):
        return f"the true copy is not taken: {w.status('new')}"
    if "no proof" in log.read_text().splitlines()[-1]:
        return "the true copy is refused"
    w.go_on("new", "n1")
    w.need("new", "n1")
    answer = eventually(lambda: (said := w.query("new"))[0] == "complete" and said[1], 30)
    return None if answer == ["true"] else f"the true copy gives {answer}"


def case(others, backup):
    with World(launcher=others) as w:
        print("the replica runs", others, flush=True)
        found(w, "true")
        if others != NEW:
            upgrade_the_primary(w, others)
        return replace_the_primary(w, others, backup)


try:
    forged = forged_backup()
    bug = case(NEW, forged) or case(launcher_of(RELEASE_0_3_0), forged)
except RuntimeError as problem:
    print("could not set the case up:", problem)
    sys.exit(2)
print(f"BUG: {bug}" if bug else "ok")
sys.exit(1 if bug else 0)
