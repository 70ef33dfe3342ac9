#!/usr/bin/env python3
"""A removed peer comes back on one of its two nodes and a new one, with no fault. The node that it does not come back to keeps running.
The control stops that node and signs --former-is-off, and then for the place that the copies ask for."""
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually

def case(running):
    with World(("x", "y"), 3) as w:      # y is on n1 and n2, and n2 holds nothing else, so it is removed with y
        w.start("n0", "n1", "n2"); w.need("n1", "n2", peer="y"); w.rules("n1", peer="y"); w.write("n1", "old", "y")
        w.cli("authority", "remove", w.auth, "--peer", "y"); w.install("n0"); time.sleep(3)
        if not running: w.stop("n2")
        flags = ["--survivor-is-complete"] + ([] if running else ["--former-is-off"])   # `owner place` asks for the first
        w.cli("authority", "admit", w.auth, w.request("n3", "y"), w.sign("n1", "n3", *flags, peer="y")); w.install("n3", True); w.start("n3")
        if not running: w.go_on("n1", "n3", "y")
        version = eventually(lambda: w.write("n1", "later", "y"), 45)
        print(f"running={running}: write {version}; query {w.query('n1', 'y')[:2]}; n1 {w.status('n1', 'y')}; the former node: {running and w.status('n2', 'y')}; dismissed: {(w.dir('n2') / 'dismissed.txt').exists()}")
        if not version: return "45 s after the return the peer takes no write, and a query gets " + str(w.query("n1", "y")[0])
conclude(case)
