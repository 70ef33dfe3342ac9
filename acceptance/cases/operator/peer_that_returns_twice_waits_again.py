#!/usr/bin/env python3
"""A peer is removed with its nodes, comes back without n0, and serves. Then it is removed and comes back once more.
There is no fault, and n0 runs and has answered. The control stops after the first return."""
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually

def come_back(w):
    w.cli("authority", "remove", w.auth, "--peer", "x")
    w.cli("member", "request", w.dir("n1"))
    w.cli("authority", "admit", w.auth, w.dir("n1") / "request.pem", w.dir("n2") / "request.pem", w.sign("n1", "n2"))
    for node in ("n1", "n2"): w.install(node, True)

def case(twice):
    with World() as w:
        w.start("n0", "n1"); w.need("n0", "n1"); w.rules("n0"); w.write("n0", "a")
        w.request("n2"); come_back(w); w.start("n2")
        if not eventually(lambda: w.write("n1", "b"), 60): raise RuntimeError("no write after the first return")
        if twice: come_back(w); time.sleep(3)
        version = eventually(lambda: w.write("n1", "c"), 60)
        print(f"twice={twice}: write {version}; query {w.query('n1')[:2]}; {w.status('n1').get('reason')}")
        if not version: return "all nodes run, and the peer takes no write"
conclude(case)
