#!/usr/bin/env python3
"""The primary moves to a new machine while all three nodes run, with no fault. The peer must take writes again, and its tokens must work.
The control moves the replica to that machine instead."""
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually

def case(move_primary):
    with World() as w:
        w.start("n0", "n1"); w.need("n0", "n1"); w.rules("n0"); w.write("n0", "a")
        primary, replica = ("n2", "n1") if move_primary else ("n0", "n2")
        request = w.request("n2")
        w.cli("authority", "admit", w.auth, request, w.sign(primary, replica)); w.install("n2", True); w.start("n2")
        version = eventually(lambda: w.write(primary, "b"), 45)
        print(f"primary={primary}: a write gets version {version}; queries get", {n: w.query(n)[0] for n in ("n0", "n1", "n2")})
        if not version:
            print(w.http(primary, "x", "GET", "/status"))
            print(*[line for line in (w.top / "n2.log").read_text().splitlines() if "ACCESS" in line][-2:], sep="\n")
            w.stop(replica); w.start(replica); time.sleep(10)
            print("after a restart of the replica, queries get", {n: w.query(n)[0] for n in ("n0", "n1", "n2")})
            return "45 s after a move with every node running, the new primary takes no write and answers no query"
conclude(case)
