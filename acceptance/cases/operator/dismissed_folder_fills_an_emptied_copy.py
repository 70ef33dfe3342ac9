#!/usr/bin/env python3
"""The replica's machine is replaced while it runs, so it is dismissed and is never signed off. Later the peer goes back to that machine,
the primary loses its data, and the owner signs --former-is-off, as in B181. The control is B181 itself: the first machine was off and signed off."""
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually

def case(dismissed):
    with World() as w:
        w.start("n0", "n1"); w.need("n0", "n1"); w.rules("n0"); w.write("n0", "a")
        if not dismissed: w.stop("n1")
        w.port["n2"] = w.next_port
        w.cli("member", "request", w.dir("n2"), "--name", "n1", "--host", "127.0.0.1", "--port", w.port["n2"], "--peers", "x")
        w.cli("authority", "admit", w.auth, w.dir("n2") / "request.pem", w.sign("n0", "n2", *([] if dismissed else ["--former-is-off"])), "--replace")
        w.cli("member", "install", w.dir("n2"), w.auth / "directory.txt", w.auth / "ca.pem", w.auth / "issued" / "n1.pem")
        w.install("n0"); w.start("n2"); w.need("n0", "n2")
        later = eventually(lambda: w.write("n0", "later"), 45)
        if not later: raise RuntimeError("no later write")
        if dismissed: w.stop("n1")
        w.cli("member", "request", w.dir("n1"))
        w.stop("n2")
        w.cli("authority", "admit", w.auth, w.dir("n1") / "request.pem", w.sign("n0", "n1", "--former-is-off"), "--replace")
        w.stop("n0"); shutil.rmtree(w.dir("n0") / "data")
        w.install("n1", True); w.install("n0"); w.start("n0", "n1")
        eventually(lambda: w.has_met("n1"), 40); w.paired("n0", "n1", seconds=4)
        status, rows, _ = w.query("n1")
        print(f"dismissed={dismissed}: 'later' was version {later}; query {status} {rows}; next write {w.write('n0', 'next')}; {w.status('n1')}")
        if status == "complete" and "later" not in rows: return "the left-over folder is served, without an acknowledged write"
conclude(case)
