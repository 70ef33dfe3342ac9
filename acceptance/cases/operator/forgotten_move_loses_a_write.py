#!/usr/bin/env python3
"""n1 is off, and never sees the move. The replica moves from n1 to a new node, n2, and 'later' is written. The
authority goes back to before it knew n2, with no sign of that in its folder, and the owner moves the replica back to
n1. n0's machine is rebuilt from a backup of its node folder before n1 is filled. n2 runs, and has the write.
The administrator follows the advice in a refusal. The control does not restore the authority."""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually


def case(trigger):
    with World() as w:
        w.start("n0", "n1")
        w.need("n0", "n1")
        w.rules("n0")
        w.write("n0", "a")
        shutil.copytree(w.auth, w.top / "backup", ignore=shutil.ignore_patterns("last-signed.txt"))
        shutil.copytree(w.dir("n0"), w.top / "n0", ignore=shutil.ignore_patterns("data"))
        w.stop("n1")
        w.cli("authority", "admit", w.auth, w.request("n2"), w.sign("n0", "n2", "--former-is-off"))
        w.install("n2", True)
        w.start("n2")
        w.install("n0")
        w.need("n0", "n2")
        if not eventually(lambda: w.write("n0", "later"), 20):
            raise RuntimeError("no write")
        if trigger:
            shutil.rmtree(w.auth)
            shutil.copytree(w.top / "backup", w.auth)
        w.authority_step("n2", "admit", w.request("n9", "y"))  # Another member joins, which uses up a serial.
        w.authority_step("n2", "place", w.sign("n0", "n1"))
        w.stop("n0")
        shutil.rmtree(w.dir("n0"))
        shutil.copytree(w.top / "n0", w.dir("n0"))
        for n in ("n0", "n1", "n2"):
            print(w.cli("member", "install", w.dir(n), w.auth / "directory.txt", must=False).stderr, end="")
        w.start("n0", "n1")
        if not eventually(lambda: w.has_met("n1"), 30):
            raise RuntimeError(f"the copies did not meet: {w.status('n1')}")
        if w.status("n1")["state"] == "serving":
            eventually(lambda: w.query("n1")[0] == "complete", 30)
        status, rows, _ = w.query("n1")
        print(trigger, status, rows, w.status("n1"), w.procs["n0"].poll())
        if status == "complete" and "later" not in rows:
            return "the left-over folder is served, without an acknowledged write"


conclude(case)
