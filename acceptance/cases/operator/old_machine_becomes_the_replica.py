#!/usr/bin/env python3
"""A token is revoked. The replica's node leaves, and the primary's whole folder goes back to before the revocation. All nodes run.
The placement makes the newcomer the primary and the former primary its replica. The control keeps the primary, as in B172."""
import shutil
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually

def case(swaps):
    with World() as w:
        w.start("n0", "n1"); w.need("n0", "n1"); w.rules("n0"); w.write("n0", "a")
        made = w.token("n0", "dana", "owner")
        w.stop("n0"); shutil.copytree(w.dir("n0"), w.top / "snapshot"); w.start("n0"); w.need("n0", "n1")
        if not eventually(lambda: w.http("n0", "x", "DELETE", "/tokens/" + made["id"])[0] in (200, 204), 15): raise RuntimeError("not revoked")
        pair = ("n2", "n0") if swaps else ("n0", "n2")
        request = w.request("n2"); placement = w.sign(*pair)
        w.stop("n0", signal.SIGKILL); shutil.rmtree(w.dir("n0")); shutil.copytree(w.top / "snapshot", w.dir("n0"))
        w.cli("authority", "admit", w.auth, request, placement); w.install("n2", True); w.install("n0"); w.start("n0", "n2")
        if not eventually(lambda: w.write(pair[0], "b"), 45): raise RuntimeError(f"no write: {w.status(pair[0])}")
        code = w.http(pair[0], "x", "POST", "/facts", {"add": {"f": [["by the revoked token"]]}}, made["token"])[0]
        print(f"swaps={swaps}: a write by the revoked token got {code}; queries", [w.query(n, token=made["token"])[0] for n in pair])
        if code == 200: return "the revoked token writes"
conclude(case)
