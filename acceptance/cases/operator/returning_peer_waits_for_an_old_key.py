#!/usr/bin/env python3
"""The replica's node changes its key, and the peer goes on serving. Later the peer is removed, and comes back on the same two nodes.
There is no fault, and no third machine has ever held it. The control leaves the key as it is."""
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually

def case(changes):
    with World(("x", "y"), 2) as w:      # both nodes also hold y, so they stay members
        w.start("n0", "n1"); w.need("n0", "n1"); w.rules("n0"); w.write("n0", "a")
        if changes:
            w.cli("member", "request", w.dir("n1"), "--new-key")
            w.cli("authority", "admit", w.auth, "--replace", w.dir("n1") / "request.pem", w.sign("n0", "n1"), w.sign("n1", "n0", peer="y"))
            w.install("n1", True); w.install("n0"); time.sleep(3); w.need("n0", "n1")
        if not eventually(lambda: w.write("n0", "b"), 30): raise RuntimeError("no write before the removal")
        w.cli("authority", "remove", w.auth, "--peer", "x"); w.install("n0"); time.sleep(3)
        w.cli("authority", "place", w.auth, w.sign("n0", "n1")); w.install("n0"); time.sleep(3)
        version = eventually(lambda: w.write("n0", "c"), 60)
        print(f"changes={changes}: write {version}; query {w.query('n0')[:2]}; {w.status('n0')}")
        if not version: return "both nodes run, and the peer waits for a key that no machine has"
conclude(case)
