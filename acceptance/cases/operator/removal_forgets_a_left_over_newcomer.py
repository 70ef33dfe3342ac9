#!/usr/bin/env python3
"""The replica n1 is off and signed off, and the peer takes a write on n0 and n2. Then n2 is lost, and the replica is placed on n1 again. Before n1 has started,
the peer is removed and comes back on n0 and n1, and n0 loses its data. n1's left-over folder must not be served. The control has no removal."""
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually

def place_back(w):
    for node in ("n0", "n1"): w.cli("member", "request", w.dir(node))
    w.cli("authority", "admit", w.auth, w.dir("n0") / "request.pem", w.dir("n1") / "request.pem", w.sign("n0", "n1", "--former-is-off"))

def case(removed):
    with World() as w:
        w.start("n0", "n1"); w.need("n0", "n1"); w.rules("n0"); w.write("n0", "a"); w.stop("n1")
        w.cli("authority", "admit", w.auth, w.request("n2"), w.sign("n0", "n2", "--former-is-off")); w.install("n2", True); w.install("n0"); w.start("n2"); w.need("n0", "n2")
        if not (later := eventually(lambda: w.write("n0", "later"), 45)): raise RuntimeError("no later write")
        w.stop("n2"); place_back(w)
        if removed: w.cli("authority", "remove", w.auth, "--peer", "x")
        place_back(w)
        w.stop("n0"); shutil.rmtree(w.dir("n0") / "data")
        w.install("n0", True); w.install("n1", True); w.start("n0", "n1")
        if not eventually(lambda: w.has_met("n1"), 40): raise RuntimeError(f"the copies did not meet: {w.status('n1')}")
        status, rows, _ = w.query("n1")
        print(f"removed={removed}: 'later' was version {later}; query {status} {rows}; next write {w.write('n0', 'next')}; {w.status('n1')['state']}")
        if status == "complete" and "later" not in rows: return "the left-over folder is served, without an acknowledged write"
conclude(case)
