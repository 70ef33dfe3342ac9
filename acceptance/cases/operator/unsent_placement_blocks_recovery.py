"""B3035: the placement that the manual says "need not be sent" makes the authority refuse a later recovery.

The primary moves to a new node, and the former primary becomes the replica. As membership.md says for that case, the owner makes
a write and signs again, and does not send that placement. Later, in one run the primary's machine is lost, and in the other both
disks are, and a backup is restored. The owner signs what the runbook or the status says, and the authority must take it.
With --control the owner does not sign the unsent placement.
"""

import re
import shutil
import signal

from _ops import TRIGGER, Site, main, need
from world import eventually


def move_the_primary(w):
    w.up()
    w.rules("n0")
    token = w.token("n0", "auditor-1")["token"]
    w.cli("authority", "admit", w.auth, w.request("a"), w.sign("a", "n0"))
    w.install("a", everything=True)
    w.start("a")
    w.need("a", "n0")
    need(eventually(lambda: w.write("a", "kept"), 30), "the write failed")
    if TRIGGER:
        w.sign("a", "n0")
    return token


def served(w, primary, token):
    w.need(primary, "n0")
    answer = eventually(lambda: (said := w.query(primary, token=token))[0] == "complete" and said[1], 30)
    return None if answer == ["kept"] else f"the auditor gets {w.query(primary, token=token)}"


def lose_the_machine():
    with Site() as w:
        token = move_the_primary(w)
        w.stop("a", signal.SIGKILL)
        done = w.cli("authority", "admit", w.auth, w.request("b"), w.sign("b", "n0", "--former-is-off"), must=False)
        if done.returncode:
            return f"the lost primary can't be replaced: {done.stderr.strip()}"
        w.install("b", everything=True)
        w.start("b")
        return served(w, "b", token)


def restore_a_backup():
    with Site() as w:
        token = move_the_primary(w)
        w.cli(
            "backup",
            "--at=x",
            "--url",
            f"http://127.0.0.1:{w.port['a']}",
            "--token",
            w.peers["x"]["owner_token"],
            w.top / "x.zip",
        )
        need(w.write("a", "lost"), "the write failed")
        for node in ("a", "n0"):
            w.stop(node)
            shutil.rmtree(w.dir(node) / "data/peers/x")
        w.cli("restore", w.top / "x.zip", w.dir("a"))
        w.start("a", "n0")
        asked = eventually(
            lambda: re.search(r"(--former-is-off )?--go-on-from [0-9a-f-]+", w.status("a").get("reason", "")), 60
        )
        need(asked, f"no signature is asked for: {w.status('a')}")
        done = w.cli("authority", "place", w.auth, w.sign("a", "n0", *asked[0].split()), must=False)
        if done.returncode:
            return f"the command that the status prints is refused: {done.stderr.strip()}"
        w.install("a")
        return served(w, "a", token)


main(lambda: "\nBUG: ".join(filter(None, [lose_the_machine(), restore_a_backup()])))
