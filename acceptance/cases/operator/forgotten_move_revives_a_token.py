#!/usr/bin/env python3
"""n1 is off, and never sees the move. The replica moves from n1 to n2, and a token is revoked. The authority's
folder is restored without the latest directory, and the owner moves the replica back to n1. n0's machine is rebuilt
from a backup of its node folder before n1 is filled. n2 runs, and knows of the revocation.
The administrator follows the advice in a refusal. The control does not restore the authority."""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually


def case(trigger):
    with World() as w:
        w.cli("authority", "admit", w.auth, w.request("n2"))
        w.install("n2", True)
        w.start("n0", "n1", "n2")
        w.need("n0", "n1")
        w.rules("n0")
        w.write("n0", "a")
        leaked = w.token("n0", "leaked")
        shutil.copytree(w.auth, w.top / "backup")
        shutil.copytree(w.dir("n0"), w.top / "n0", ignore=shutil.ignore_patterns("data"))
        w.stop("n1")
        w.cli("authority", "place", w.auth, w.sign("n0", "n2", "--former-is-off"))
        for n in w.procs:
            w.install(n)
        w.need("n0", "n2")
        if not eventually(lambda: w.http("n0", "x", "DELETE", "/tokens/" + leaked["id"])[0] == 200, 20):
            raise RuntimeError("not revoked")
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
        eventually(lambda: w.has_met("n1"), 30)
        eventually(lambda: w.query("n1")[0] == "complete", 30 if trigger else 2)
        print(w.query("n1"))
        eventually(lambda: w.query("n0")[0] == "complete", 15)
        got = [w.query(n, token=leaked["token"])[0] for n in ("n0", "n1")]
        print(trigger, got, w.status("n0"))
        if "complete" in got:
            return "a revoked token works again"


conclude(case)
