#!/usr/bin/env python3
"""A token is revoked. The primary moves to another node. Its former machine goes back to before the revocation, and the replica's data/ is restored from a backup.
The replica's own folder is current, and has the revocation. In the control only the former primary's data/ goes back."""
import shutil
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually

def case(whole):
    with World() as w:
        w.start("n0", "n1"); w.need("n0", "n1"); w.rules("n0"); w.write("n0", "a"); made = w.token("n0", "dana", "owner")
        w.stop("n0"); shutil.copytree(w.dir("n0"), w.top / "snapshot"); w.start("n0"); w.need("n0", "n1")
        if not eventually(lambda: w.http("n0", "x", "DELETE", "/tokens/" + made["id"])[0] in (200, 204), 15): raise RuntimeError("not revoked")
        w.cli("backup", "--url", f"http://127.0.0.1:{w.port['n0']}/v1/peers/x", "--token", w.peers["x"]["owner_token"], w.top / "x.zip")
        w.cli("authority", "admit", w.auth, w.request("n2"), w.sign("n2", "n1")); w.stop("n0"); w.stop("n1")
        part = "." if whole else "data"
        shutil.rmtree(w.dir("n0") / part); shutil.copytree(w.top / "snapshot" / part, w.dir("n0") / part)
        shutil.rmtree(w.dir("n1") / "data"); w.cli("restore", w.top / "x.zip", w.dir("n1"))
        w.install("n2", True); w.install("n1"); w.install("n0"); w.start("n0", "n1", "n2")
        def ask(): return w.http("n2", "x", "GET", "/tokens", token=made["token"])[0]
        if not eventually(lambda: ask() in (200, 401), 50): raise RuntimeError("the new primary takes no token")
        code = eventually(lambda: w.http("n2", "x", "POST", "/facts", {"add": {"f": [["b"]]}}, made["token"])[0] == 200, 12)
        eventually(lambda: w.query("n1")[0] != 0, 20)
        print(f"whole={whole}: the revoked token lists: {ask()}; writes: {code}; at the replica:", w.query("n1", token=made["token"])[0])
        if ask() == 200: return "the revoked token works again"
conclude(case)
