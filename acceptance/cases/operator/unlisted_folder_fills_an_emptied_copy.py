#!/usr/bin/env python3
"""The replica's machine is off, and is signed off. A new owner's folder, which does not know of it, signs for the present nodes and then
moves the replica back to it. The primary has lost its data, as in B181. In the control the first owner's folder signs both."""
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually

def case(new):
    with World() as w:
        w.start("n0", "n1"); w.need("n0", "n1"); w.rules("n0"); w.write("n0", "a"); w.stop("n1")
        w.cli("authority", "admit", w.auth, w.request("n2"), w.sign("n0", "n2", "--former-is-off"))
        w.install("n2", True); w.install("n0"); w.start("n2"); w.need("n0", "n2")
        if not eventually(lambda: w.write("n0", "later"), 45): raise RuntimeError("no later write")
        if new: shutil.rmtree(w.c / "owners/x")
        w.cli("authority", "place", w.auth, w.sign("n0", "n2"), *(["--new-owner"] if new else []))
        w.stop("n2")
        w.cli("authority", "place", w.auth, w.sign("n0", "n1", "--former-is-off"))
        w.stop("n0"); shutil.rmtree(w.dir("n0") / "data")
        for node in ("n0", "n1"):
            if new: (w.dir(node) / "owners.txt").write_text("")
            w.install(node)
        w.start("n0", "n1")
        if not eventually(lambda: w.has_met("n1"), 40): raise RuntimeError(f"the copies did not meet: {w.status('n1')}")
        status, rows, _ = w.query("n1")
        print(f"new={new}: query {status} {rows}; {w.status('n1')}")
        if status == "complete" and "later" not in rows: return "the left-over folder is served, without an acknowledged write"
conclude(case)
