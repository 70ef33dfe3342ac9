#!/usr/bin/env python3
"""The replica's folder is copied without its data to a new machine, which asks with a new key, and a write follows. The primary loses data/ and copies/, and is
restored from a backup. The old replica is paused, has the write, and is not signed off. In the control the new machine begins with no folder."""
import shutil
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually

def case(copied):
    with World() as w:
        w.start("n0", "n1"); w.need("n0", "n1"); w.rules("n0"); w.write("n0", "a")
        w.cli("backup", "--url", f"http://127.0.0.1:{w.port['n0']}/v1/peers/x", "--token", w.peers["x"]["owner_token"], w.top / "x.zip")
        if copied: shutil.copytree(w.dir("n1"), w.dir("n2"), ignore=shutil.ignore_patterns("data", "pid"))
        later = w.write("n0", "later"); w.port["n2"] = w.next_port
        w.cli("member", "request", w.dir("n2"), "--port", w.port["n2"], *(["--new-key"] if copied else ["--name", "n1", "--host", "127.0.0.1", "--peers", "x"]))
        w.cli("member", "request", w.dir("n0")); requests = [w.dir(node) / "request.pem" for node in ("n0", "n2")]
        w.cli("owner", "place", w.c / "owners/x", "x", "--primary", requests[0], "--replica", requests[1])
        w.cli("authority", "admit", w.auth, *requests, w.c / "owners/x/placement.txt", "--replace")
        w.stop("n0"); shutil.rmtree(w.dir("n0") / "data"); shutil.rmtree(w.dir("n0") / "copies"); w.cli("restore", w.top / "x.zip", w.dir("n0"))
        w.cli("member", "install", w.dir("n2"), w.auth / "directory.txt", w.auth / "ca.pem", w.auth / "issued/n1.pem"); w.install("n0", True)
        w.procs["n1"].send_signal(signal.SIGSTOP); w.start("n0", "n2")
        eventually(lambda: w.query("n0")[0] == "complete", 30)
        status, rows, _ = w.query("n0")
        print(f"copied={copied}: 'later' was version {later}; query {status} {rows}; next write {w.write('n0', 'next')}; {w.status('n0').get('reason')}")
        if status == "complete" and "later" not in rows: return "the backup is served without an acknowledged write"
conclude(case)
