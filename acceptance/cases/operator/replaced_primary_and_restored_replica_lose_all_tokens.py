#!/usr/bin/env python3
"""A token is made. The primary's machine is replaced while it runs, and the replica's data/ is lost and restored from a current backup.
The replica's own folder has the primary's last list. The control only restarts the replica."""
import shutil
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually

def case(restored):
    with World() as w:
        w.start("n0", "n1"); w.need("n0", "n1"); w.rules("n0"); w.write("n0", "a")
        w.http("n0", "x", "DELETE", "/tokens/" + w.token("n0", "eli")["id"])     # so that the farewell says something of tokens
        if not (made := eventually(lambda: w.token("n0", "dana", "owner"), 15)): raise RuntimeError("no token")
        w.cli("backup", "--url", f"http://127.0.0.1:{w.port['n0']}/v1/peers/x", "--token", w.peers["x"]["owner_token"], w.top / "x.zip")
        w.port["n2"] = w.next_port
        w.cli("member", "request", w.dir("n2"), "--name", "n0", "--host", "127.0.0.1", "--port", w.port["n2"], "--peers", "x")
        placement = w.sign("n2", "n1"); w.stop("n1", signal.SIGKILL)
        if restored: shutil.rmtree(w.dir("n1") / "data"); w.cli("restore", w.top / "x.zip", w.dir("n1"))
        w.cli("authority", "admit", w.auth, w.dir("n2") / "request.pem", placement, "--replace")
        w.cli("member", "install", w.dir("n2"), w.auth / "directory.txt", w.auth / "ca.pem", w.auth / "issued" / "n0.pem")
        w.install("n1"); w.start("n1", "n2")
        def ask(): return w.http("n2", "x", "GET", "/tokens", token=made["token"])[0]
        if not eventually(lambda: ask() in (200, 401), 50): raise RuntimeError("the new primary takes no token")
        works = eventually(lambda: ask() == 200, 8)
        print(f"restored={restored}: the token gets {ask()}")
        if not works: return "every token is lost"
conclude(case)
