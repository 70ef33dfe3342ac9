#!/usr/bin/env python3
"""The replica moves from n1 to n2. Later the peer is removed, and n1 with it, and comes back on its last two nodes.
There is no fault, and n1 runs and is dismissed. The control admits n1 again too."""
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually

def case(dismissed):
    with World() as w:
        w.start("n0", "n1"); w.need("n0", "n1"); w.rules("n0"); w.write("n0", "a")
        w.cli("authority", "admit", w.auth, w.request("n2"), w.sign("n0", "n2")); w.install("n2", True); w.install("n0"); w.start("n2")
        if not eventually(lambda: w.write("n0", "b"), 60): raise RuntimeError("no write after the move")
        w.cli("authority", "remove", w.auth, "--peer", "x")
        back = ["n0", "n2"] + ([] if dismissed else ["n1"])
        for node in back: w.cli("member", "request", w.dir(node))
        w.cli("authority", "admit", w.auth, *(w.dir(node) / "request.pem" for node in back), w.sign("n0", "n2"))
        for node in back: w.install(node, True)
        time.sleep(3)
        version = eventually(lambda: w.write("n0", "c"), 60)
        print(f"dismissed={dismissed}: write {version}; query {w.query('n0')[:2]}; n1 has heard: {(w.dir('n1') / 'dismissed.txt').exists()}; {w.status('n0').get('reason')}")
        if not version: return "all nodes run, and the peer takes no write"
conclude(case)
