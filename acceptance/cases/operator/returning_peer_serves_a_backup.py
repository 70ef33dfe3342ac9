#!/usr/bin/env python3
"""The primary's node folder and a backup are saved. The replica moves from n1 to n2, and a write follows. The peer is removed and comes back on n0 and n1, whose old folder was deleted,
while n0's machine is rebuilt from the saved folder and the backup. n2 runs and has the write, and nobody signs it off. The control only moves the replica back, with no removal."""
import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually

def case(removed):
    with World(("x", "y"), 2) as w:      # n0 and n1 also hold y, so they stay members
        w.start("n0", "n1"); w.need("n0", "n1"); w.rules("n0"); w.write("n0", "a")
        w.cli("backup", "--url", f"http://127.0.0.1:{w.port['n0']}/v1/peers/x", "--token", w.peers["x"]["owner_token"], w.top / "x.zip")
        shutil.copytree(w.dir("n0"), w.top / "folder", ignore=shutil.ignore_patterns("data", "pid"))
        w.cli("authority", "admit", w.auth, w.request("n2"), w.sign("n0", "n2")); w.install("n2", True); w.install("n0"); w.start("n2"); w.need("n0", "n2")
        later = eventually(lambda: w.write("n0", "later"), 60)
        if not later: raise RuntimeError("no write after the move")
        w.stop("n1"); shutil.rmtree(w.dir("n1") / "data/peers/x"); w.start("n1"); w.need("n1", peer="y")      # as membership.md says
        if removed: w.cli("authority", "remove", w.auth, "--peer", "x")
        w.cli("authority", "place", w.auth, w.sign("n0", "n1"))
        w.stop("n0"); shutil.rmtree(w.dir("n0")); shutil.copytree(w.top / "folder", w.dir("n0"))
        w.cli("restore", w.top / "x.zip", w.dir("n0"))
        w.install("n1"); w.install("n0"); w.start("n0")
        eventually(lambda: w.query("n0")[0] == "complete", 40)
        status, rows, _ = w.query("n0")
        print(f"removed={removed}: 'later' was version {later}; query {status} {rows}; next write {eventually(lambda: w.write('n0', 'next'), 3)}; {w.status('n0')}")
        if status == "complete" and "later" not in rows: return "the backup is served without an acknowledged write, which a running node has"
conclude(case)
