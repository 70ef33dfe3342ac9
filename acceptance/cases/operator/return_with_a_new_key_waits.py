#!/usr/bin/env python3
"""A peer is removed with its two nodes, and comes back on the same two machines. One of them asks with a new key.
There is no fault, and no third machine has ever held the peer. The control keeps the key."""
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually

def case(new_key):
    with World() as w:
        w.start("n0", "n1"); w.need("n0", "n1"); w.rules("n0"); w.write("n0", "a")
        w.cli("authority", "remove", w.auth, "--peer", "x")
        w.cli("member", "request", w.dir("n0")); w.cli("member", "request", w.dir("n1"), *(["--new-key"] if new_key else []))
        requests = [w.dir(node) / "request.pem" for node in ("n0", "n1")]
        w.cli("owner", "place", w.c / "owners/x", "x", "--primary", requests[0], "--replica", requests[1])
        w.cli("authority", "admit", w.auth, *requests, w.c / "owners/x/placement.txt")
        for node in ("n1", "n0"): w.install(node, True)
        time.sleep(3)
        version = eventually(lambda: w.write("n0", "b"), 60)
        print(f"new_key={new_key}: write {version}; query {w.query('n0')[:2]}; {w.status('n0').get('reason')}")
        if not version: return "both machines run, and the peer waits for the old key of one of them"
conclude(case)
