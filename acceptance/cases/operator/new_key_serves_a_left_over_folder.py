#!/usr/bin/env python3
"""The replica n1 is off and signed off, and the peer moves to n0 and n2 and takes a write. Then n0 is lost, and n1 comes back in its place with a new key.
Before n1 has caught up, n2 loses its data. n1's left-over folder must not be served. The control brings n1 back with its old key, as in B181."""
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually

def case(new_key):
    with World() as w:
        w.start("n0", "n1"); w.need("n0", "n1"); w.rules("n0"); w.write("n0", "a")
        w.stop("n1")
        w.cli("authority", "admit", w.auth, w.request("n2"), w.sign("n0", "n2", "--former-is-off")); w.install("n2", True); w.install("n0"); w.start("n2"); w.need("n0", "n2")
        later = eventually(lambda: w.write("n0", "later"), 45)
        if not later: raise RuntimeError("no later write")
        w.stop("n0")
        w.cli("member", "request", w.dir("n1"), *(["--new-key"] if new_key else []))
        w.cli("owner", "place", w.c / "owners/x", "x", "--primary", w.dir("n2"), "--replica", w.dir("n1") / "request.pem", "--former-is-off")
        w.cli("authority", "admit", w.auth, w.dir("n1") / "request.pem", w.c / "owners/x/placement.txt", "--replace")
        w.stop("n2"); shutil.rmtree(w.dir("n2") / "data")
        w.install("n1", True); w.install("n2"); w.start("n2", "n1")
        eventually(lambda: w.has_met("n1"), 40); w.paired("n2", "n1", seconds=4)
        status, rows, _ = w.query("n1")
        print(f"new_key={new_key}: 'later' was version {later}; query {status} {rows}; next write {w.write('n2', 'next')}; {w.status('n1')}")
        if status == "complete" and "later" not in rows: return "the left-over folder is served, without an acknowledged write"
conclude(case)
