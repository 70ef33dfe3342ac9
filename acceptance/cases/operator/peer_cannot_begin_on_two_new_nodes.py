#!/usr/bin/env python3
"""A removed peer comes back on two new nodes and begins afresh, with no fault. Its removed node runs and is dismissed.
The control stops that node and signs --former-is-off."""
import time
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually, RULES

def case(running):
    with World(("x", "y"), 3) as w:      # y is on n1 and n2, and n2 is removed with y
        w.start("n0", "n1", "n2"); w.need("n1", "n2", peer="y"); w.rules("n1", peer="y"); w.write("n1", "old", "y")
        w.cli("authority", "remove", w.auth, "--peer", "y"); w.install("n0"); time.sleep(3)
        if not running: w.stop("n2")
        w.cli("authority", "admit", w.auth, w.request("n3", "y"), w.request("n4", "y"), w.sign("n3", "n4", "--drop-tokens", *([] if running else ["--former-is-off"]), peer="y"))
        w.install("n3", True); w.install("n4", True); w.start("n3", "n4")
        if not (token := eventually(lambda: w.cli("owner", "token", w.c / "owners/y", must=False).stdout.strip(), 60)): raise RuntimeError("no token")
        w.peers["y"]["owner_token"] = token
        began = eventually(lambda: w.http("n3", "y", "PUT", "/rules?afresh=true", RULES.encode(), kind="text/plain")[0] == 200, 60)
        print(f"running={running}: rules installed: {began}; n2 dismissed: {(w.dir('n2') / 'dismissed.txt').exists()}; {w.status('n3', 'y').get('reason')}")
        if not began: return "all nodes run, and the peer can't begin afresh"
conclude(case)
