#!/usr/bin/env python3
"""The primary moves n0 -> n2, an owner's token is revoked (200), the peer is removed, and it is admitted again on n0 and n1, with no override.
It was placed back on n0 just before the removal, while n0 was down. The control leaves that step out."""
import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually

def case(trigger):
    with World(peers=("x", "y", "z"), nodes=3) as w:
        w.start("n0", "n1", "n2"); w.need("n0", "n1"); w.rules("n0"); w.write("n0", "a")
        leaked = w.token("n0", "leaked", "owner")
        def spread():
            for node in w.procs: w.install(node)
            time.sleep(2)
        def place(primary): w.cli("authority", "place", w.auth, w.sign(primary, "n1")); spread()
        w.cli("member", "request", w.dir("n2"), "--peers", "x,y,z"); w.cli("authority", "admit", w.auth, w.dir("n2") / "request.pem"); w.install("n2", True)
        place("n2"); w.need("n2", "n1")
        if not eventually(lambda: w.write("n2", "b"), 20): raise RuntimeError("no write after the move")
        shutil.rmtree(w.dir("n0") / "data/peers/x")  # As membership.md says.
        code, text = w.http("n2", "x", "DELETE", "/tokens/" + leaked["id"])
        if code != 200: raise RuntimeError(text)
        w.stop("n0")
        if trigger: place("n0")
        w.cli("authority", "remove", w.auth, "--peer", "x"); spread()
        place("n0"); w.start("n0"); w.need("n0", "n1")
        if not eventually(lambda: w.write("n0", "c"), 30): raise RuntimeError(f"no write after the return: {w.status('n0')}")
        wrote = w.http("n0", "x", "POST", "/facts", {"add": {"f": [["by the revoked token"]]}}, leaked["token"])
        print(f"trigger={trigger}: the revoked token's write gets {wrote}")
        if wrote[0] == 200: return "a revoked owner's token writes again"
conclude(case)
