#!/usr/bin/env python3
"""The replica is moved from n1 to n2. Before n2 has started the peer is removed, and n1 with it. It comes back on n0 and n2.
There is no fault, and n1 runs and is dismissed. In the control the move ends before the removal."""
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually

def case(early):
    with World() as w:
        w.start("n0", "n1"); w.need("n0", "n1"); w.rules("n0"); w.write("n0", "a")
        w.cli("authority", "admit", w.auth, w.request("n2"), w.sign("n0", "n2")); w.install("n2", True)
        if not early:
            w.install("n0"); w.start("n2")
            if not eventually(lambda: w.write("n0", "b"), 60): raise RuntimeError("no write after the move")
        w.cli("authority", "remove", w.auth, "--peer", "x")
        for node in ("n0", "n2"): w.cli("member", "request", w.dir(node))
        w.cli("authority", "admit", w.auth, w.dir("n0") / "request.pem", w.dir("n2") / "request.pem", w.sign("n0", "n2"))
        for node in ("n0", "n2"): w.install(node, True)
        if early: w.start("n2")
        time.sleep(3)
        version = eventually(lambda: w.write("n0", "c"), 30)
        print(f"early={early}: write {version}; n1 has heard: {(w.dir('n1') / 'dismissed.txt').exists()}; {w.status('n0').get('reason')}")
        if version: return None
        w.stop("n1"); w.go_on("n0", "n2")
        print(f"once the owner has signed: write {eventually(lambda: w.write('n0', 'd'), 30)}; query {w.query('n0')[:2]}")
        return "all nodes run, and the peer takes no write until its owner signs"
conclude(case)
