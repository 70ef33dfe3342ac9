#!/usr/bin/env python3
"""The owner signs a placement for a machine that is never admitted. Later the replica moves to another, by `admit` and then `place`,
and the primary restarts on its own disk before it has filled the new copy. Every node that ever held the peer runs.
The control signs no abandoned placement."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually

def case(abandons):
    with World() as w:
        w.start("n0", "n1"); w.need("n0", "n1"); w.rules("n0"); w.write("n0", "a")
        if abandons:
            w.request("n9"); w.sign("n0", "n9")
        w.cli("authority", "admit", w.auth, w.request("n2")); w.install("n2", True)
        w.cli("authority", "place", w.auth, w.sign("n0", "n2"), *["--directory-is-latest"] * abandons); w.install("n2")
        w.stop("n0"); w.install("n0"); w.start("n0", "n2")
        version = eventually(lambda: w.write("n0", "b"), 30)
        print(f"abandons={abandons}: a write gets version {version}; queries get", {n: w.query(n)[0] for n in w.procs}, w.status("n0").get("reason"))
        if not version:
            return "the peer serves nothing, and waits for a machine that was never a member"
conclude(case)
