#!/usr/bin/env python3
"""A token is revoked, and the primary's whole folder goes back to before that while the replica is moved to another node.
Then the same with the replica's machine replaced, so that the former one is dismissed and has no link. Its key
can't vouch for the primary's disk (B212), so the owner then signs it off. The control turns back data/ alone."""
import shutil
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually

def case(whole):
    return run("", False) or run("", True) if whole else run("data", False)

def run(part, replaces):
    with World() as w:
        w.start("n0", "n1"); w.need("n0", "n1"); w.rules("n0"); w.write("n0", "a")
        made = w.token("n0", "dana")
        w.stop("n0"); shutil.copytree(w.dir("n0"), w.top / "snapshot"); w.start("n0"); w.need("n0", "n1")
        if not eventually(lambda: w.http("n0", "x", "DELETE", "/tokens/" + made["id"])[0] in (200, 204), 15): raise RuntimeError("not revoked")
        w.port["n2"] = w.next_port
        w.cli("member", "request", w.dir("n2"), "--name", "n1" if replaces else "n2", "--host", "127.0.0.1", "--port", w.port["n2"], "--peers", "x")
        placement = w.sign("n0", "n2")
        w.stop("n0", signal.SIGKILL); shutil.rmtree(w.dir("n0") / part); shutil.copytree(w.top / "snapshot" / part, w.dir("n0") / part)
        w.cli("authority", "admit", w.auth, w.dir("n2") / "request.pem", placement, *(["--replace"] if replaces else []))
        w.cli("member", "install", w.dir("n2"), w.auth / "directory.txt", w.auth / "ca.pem", w.auth / "issued" / ("n1.pem" if replaces else "n2.pem"))
        w.install("n0"); w.start("n0", "n2")
        seen = set()
        if replaces:
            eventually(lambda: seen.add(w.query("n0", token=made["token"])[0]) or seen & {401, "complete"}, 45)
            w.stop("n1"); w.go_on("n0", "n2")
        eventually(lambda: seen.add(w.query("n0", token=made["token"])[0]) or seen & {401, "complete"}, 45)
        version = eventually(lambda: w.write("n0", "b"), 20)
        seen.add(w.query("n0", token=made["token"])[0])
        print(f"part={part!r} replaces={replaces}: the revoked token got {seen}; a write got version {version}; {w.status('n0')}")
        if "complete" in seen: return "the revoked token works again"
        if 401 not in seen or not version: return "all nodes run, and the peer does not serve"
conclude(case)
