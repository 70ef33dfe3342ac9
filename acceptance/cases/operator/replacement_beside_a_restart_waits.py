#!/usr/bin/env python3
"""The replica's machine is replaced while it runs, and the primary restarts on its own disk before the new machine has been filled.
The control stops the old machine and signs --former-is-off, and then for the place that the copies ask for."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually

def case(running):
    with World() as w:
        w.start("n0", "n1"); w.need("n0", "n1"); w.rules("n0"); w.write("n0", "a")
        w.port["n2"] = w.next_port
        w.cli("member", "request", w.dir("n2"), "--name", "n1", "--host", "127.0.0.1", "--port", w.port["n2"], "--peers", "x")
        w.cli("authority", "admit", w.auth, w.dir("n2") / "request.pem", w.sign("n0", "n2", *([] if running else ["--former-is-off"])), "--replace")
        w.cli("member", "install", w.dir("n2"), w.auth / "directory.txt", w.auth / "ca.pem", w.auth / "issued" / "n1.pem")
        w.stop("n0")
        if not running: w.stop("n1")
        w.install("n0"); w.start("n0", "n2")
        if not running: w.go_on("n0", "n2")
        version = eventually(lambda: w.write("n0", "b"), 45)
        print(f"running={running}: a write got version {version}; {w.status('n0')}")
        if not version: return "all nodes run, and the peer does not serve"
conclude(case)
