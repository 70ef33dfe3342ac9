#!/usr/bin/env python3
"""A token is made. The primary moves to another node, and the replica's data/ goes back to before the token.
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
        w.stop("n1"); shutil.copytree(w.dir("n1") / "data", w.top / "snapshot"); w.start("n1"); w.need("n0", "n1")
        if not (made := eventually(lambda: w.token("n0", "dana"), 15)): raise RuntimeError("no token")
        w.port["n2"] = w.next_port
        w.cli("member", "request", w.dir("n2"), "--name", "n2", "--host", "127.0.0.1", "--port", w.port["n2"], "--peers", "x")
        placement = w.sign("n2", "n1")
        w.stop("n1", signal.SIGKILL)
        if old: shutil.rmtree(w.dir("n1") / "data"); shutil.copytree(w.top / "snapshot", w.dir("n1") / "data")
        if old: (w.dir("n1") / "tokens/x.json.signed").unlink(missing_ok=True)     # or the later list would still be there
        w.cli("authority", "admit", w.auth, w.dir("n2") / "request.pem", placement)
        w.cli("member", "install", w.dir("n2"), w.auth / "directory.txt", w.auth / "ca.pem", w.auth / "issued" / "n2.pem")
        w.install("n1"); w.start("n1", "n2")
        if not eventually(lambda: w.write("n2", "b"), 50): raise RuntimeError("no write")
        works = eventually(lambda: w.query("n2", token=made["token"])[0] == "complete", 8)
        print(f"old={old}: the token gets", [w.query(n, token=made["token"])[0] for n in ("n1", "n2")])
        if not works: return "an acknowledged token is lost"
conclude(case)
