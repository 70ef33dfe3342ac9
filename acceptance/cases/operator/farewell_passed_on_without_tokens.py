#!/usr/bin/env python3
"""A token is revoked, and the primary's whole folder goes back during a move of its replica. The former one is dismissed, and reaches the new replica, but for a while not the primary.
The control has no cut. Needs root, nft and a network namespace of its own."""
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually

def case(cut):
    with World() as w:
        w.start("n0", "n1"); w.need("n0", "n1"); w.rules("n0"); w.write("n0", "a")
        w.cli("authority", "admit", w.auth, w.request("n2")); w.install("n2", True); w.install("n0"); w.install("n1")
        made = w.token("n0", "dana", "owner")
        w.stop("n0"); shutil.copytree(w.dir("n0"), w.top / "snapshot"); w.start("n0", "n2"); w.need("n0", "n1")
        if not eventually(lambda: w.http("n0", "x", "DELETE", "/tokens/" + made["id"])[0] in (200, 204), 15): raise RuntimeError("not revoked")
        placement = w.sign("n0", "n2")
        w.stop("n0", signal.SIGKILL); shutil.rmtree(w.dir("n0")); shutil.copytree(w.top / "snapshot", w.dir("n0"))
        w.cli("authority", "place", w.auth, placement); w.install("n2"); w.install("n1"); time.sleep(2)
        w.cli("authority", "remove", w.auth, "--node", "n1"); w.install("n2"); w.install("n0")
        if not eventually(lambda: (w.dir("n1") / "dismissed.txt").exists(), 30): raise RuntimeError("not dismissed")
        if cut:     # n1 runs in a group of its own, so that only its packets to n0 are dropped
            w.stop("n1")
            subprocess.run(["nft", "-f", "-"], check=True, text=True, input=f"table ip cut {{ chain out {{ type filter hook output priority 0\nmeta skgid 4242 tcp dport {w.port['n0'] + 1} drop\n}}\n}}")
            w.start("n1", prefix=("setpriv", "--regid", "4242", "--keep-groups"))
        w.start("n0")
        seen = []
        def ask():
            seen.append(w.http("n0", "x", "POST", "/facts", {"add": {"f": [["by the revoked token"]]}}, made["token"])[0])
            return seen[-1] in (200, 401)
        eventually(ask, 50)
        print(f"cut={cut}: writes by the revoked token got {list(dict.fromkeys(seen))}; {w.status('n0')}")
        if cut: subprocess.run(["nft", "delete", "table", "ip", "cut"])
        if 200 in seen:
            print("later it gets 401:", bool(eventually(lambda: w.query("n0", token=made["token"])[0] == 401, 25)))
            return "the revoked token writes"
        if not eventually(lambda: w.query("n0", token=made["token"])[0] == 401, 45): return "the cut has ended, and the peer does not serve"
conclude(case)
