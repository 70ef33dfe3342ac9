#!/usr/bin/env python3
"""A peer is removed and comes back on its two nodes, which start without their data volumes. Two empty disks must not pass for a new peer. The control has no removal."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually, RULES

def case(removed):
    with World(("x", "y"), 2) as w:
        w.start("n0", "n1"); w.need("n0", "n1"); w.rules("n0"); w.write("n0", "a")
        if removed: w.cli("authority", "remove", w.auth, "--peer", "x")
        w.cli("authority", "place", w.auth, w.sign("n0", "n1"))
        for node in ("n0", "n1"): w.stop(node); (w.dir(node) / "data").rename(w.top / node); w.install(node)
        w.start("n0", "n1")
        eventually(lambda: w.has_met("n0"), 40)
        print(f"removed={removed}: {w.status('n0')}; y is {w.status('n0', 'y')['state']}")
        if w.status("n0")["state"] == "serving": return "two empty disks pass for a new peer"
conclude(case)
