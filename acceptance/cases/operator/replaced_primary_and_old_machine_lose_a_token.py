#!/usr/bin/env python3
"""A token is made. The primary's machine is replaced while it runs, and the replica's whole folder goes back to before the token.
The control only restarts the replica."""
import shutil
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually

def case(old):
    with World() as w:
        w.start("n0", "n1"); w.need("n0", "n1"); w.rules("n0"); w.write("n0", "a")
        w.http("n0", "x", "DELETE", "/tokens/" + w.token("n0", "eli")["id"])     # so that the farewell says something of tokens
        w.stop("n1"); shutil.copytree(w.dir("n1"), w.top / "snapshot"); w.start("n1"); w.need("n0", "n1")
        if not (made := eventually(lambda: w.token("n0", "dana", "owner"), 15)): raise RuntimeError("no token")
        w.port["n2"] = w.next_port
        w.cli("member", "request", w.dir("n2"), "--name", "n0", "--host", "127.0.0.1", "--port", w.port["n2"], "--peers", "x")
        placement = w.sign("n2", "n1")
        w.stop("n1", signal.SIGKILL)
        if old: shutil.rmtree(w.dir("n1")); shutil.copytree(w.top / "snapshot", w.dir("n1"))
        w.cli("authority", "admit", w.auth, w.dir("n2") / "request.pem", placement, "--replace")
        w.cli("member", "install", w.dir("n2"), w.auth / "directory.txt", w.auth / "ca.pem", w.auth / "issued" / "n0.pem")
        w.install("n1"); w.start("n1", "n2")
        def ask(): return w.http("n2", "x", "GET", "/tokens", token=made["token"])[0]
        if not eventually(lambda: ask() in (200, 401), 50): raise RuntimeError("the new primary takes no token")
        works = eventually(lambda: ask() == 200, 8)
        print(f"old={old}: the token gets {ask()}")
        if not works: return "an acknowledged token is lost"
conclude(case)
