#!/usr/bin/env python3
"""The survivor's machine goes back to a snapshot (the node's folder with its data) while the other copy is being moved.
The snapshot is from before an earlier, finished move. The control turns back data/ alone. With `recent`, the snapshot is from after that move."""
import shutil
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually

RECENT = "recent" in sys.argv
def case(whole):
    with World(("x", "y"), 2) as w:
        def snapshot(partner):
            w.stop("n0"); shutil.copytree(w.dir("n0"), w.top / "snapshot"); w.start("n0"); w.need("n0", partner)
        w.start("n0", "n1"); w.need("n0", "n1"); w.rules("n0"); w.write("n0", "old")
        if not RECENT: snapshot("n1")
        w.cli("authority", "admit", w.auth, w.request("n2"), w.sign("n0", "n2")); w.install("n2", True); w.start("n2"); w.need("n0", "n2")
        if RECENT: eventually(lambda: w.write("n0", "old2"), 15); snapshot("n2")
        acked = {f"new{i}": eventually(lambda: w.write("n0", f"new{i}"), 15) for i in range(5)}
        if not all(acked.values()): raise RuntimeError("no writes")
        request = w.request("n3"); placement = w.sign("n0", "n3")      # both copies are well; no overriding flag
        w.stop("n0", signal.SIGKILL)
        part = "" if whole else "data"
        shutil.rmtree(w.dir("n0") / part); shutil.copytree(w.top / "snapshot" / part, w.dir("n0") / part)
        w.cli("authority", "admit", w.auth, request, placement); w.install("n3", True); w.start("n3")
        eventually(lambda: w.status("n2")["state"].startswith("404") and (w.dir("n1") / "directory.txt").read_text() == (w.auth / "directory.txt").read_text(), 20); w.start("n0")
        eventually(lambda: "had reached" in str(w.status("n0")) or w.paired("n0", "n3", seconds=0.1), 30)
        if not w.paired("n0", "n3", seconds=3):
            print(f"whole={whole}: not serving:", w.status("n0")); return None
        version = eventually(lambda: w.write("n0", "later"), 15)
        state, rows, verdict = w.query("n1", "y", "?- f@x(K).")
        print(f"whole={whole}: acknowledged {acked}; next write got {version}; {state} {rows} at {verdict.get('versions')}")
        if state == "complete" and set(acked) - set(rows):
            return f"a complete answer lacks {sorted(set(acked) - set(rows))}, and version {version} was given out again"
conclude(case)
