#!/usr/bin/env python3
"""The replica moves from n1 to n2, and later back. The primary starts once without its data volume, and then with it.
The runbook says that one disk is enough. The peer is removed and comes back instead of just moving; the control only moves."""
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually

def case(removed):
    with World(("x", "y"), 2) as w:
        w.start("n0", "n1"); w.need("n0", "n1"); w.rules("n0"); w.write("n0", "a")
        w.cli("authority", "admit", w.auth, w.request("n2"), w.sign("n0", "n2")); w.install("n2", True); w.install("n0"); w.start("n2"); w.need("n0", "n2")
        if not eventually(lambda: w.write("n0", "later"), 60): raise RuntimeError("no write after the move")
        if removed: w.cli("authority", "remove", w.auth, "--peer", "x")
        w.cli("authority", "place", w.auth, w.sign("n0", "n1"))
        data = w.dir("n0") / "data"
        w.stop("n0"); data.rename(w.top / "volume"); w.install("n0"); w.install("n1"); w.start("n0")
        if not eventually(lambda: w.has_met("n1") and w.status("n1")["state"] != "serving", 40): raise RuntimeError(f"no wait: {w.status('n1')}")
        w.stop("n0"); shutil.rmtree(data); (w.top / "volume").rename(data); w.start("n0")
        version = eventually(lambda: w.write("n0", "next"), 45)
        print(f"removed={removed}: write {version}; {w.status('n0')}")
        if not version: return "the right disk is back, and the peer stays in conflict"
conclude(case)
