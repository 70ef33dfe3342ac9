#!/usr/bin/env python3
"""The primary moves from n0 to n2, and an owner's token is revoked, with 200. Both copies then lose `data/`, and the runbook's restore is done.
Their `tokens/` folders, which the runbook says make revocations outlive that, are untouched. Later the primary moves back to n0.
The control loses no disk."""
import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually

def case(loses):
    with World() as w:
        w.start("n0", "n1"); w.need("n0", "n1"); w.rules("n0"); w.write("n0", "a")
        leaked = w.token("n0", "leaked", "owner")
        def place(primary):
            w.cli("authority", "place", w.auth, w.sign(primary, "n1"))
            for node in ("n0", "n1", "n2"): w.install(node)
            w.need(primary, "n1")
            if not eventually(lambda: w.write(primary, "b"), 20): raise RuntimeError("no write after a move")
        w.cli("authority", "admit", w.auth, w.request("n2")); w.install("n2", True); w.start("n2")
        place("n2")
        shutil.rmtree(w.dir("n0") / "data/peers/x")  # As membership.md says.
        code, text = w.http("n2", "x", "DELETE", "/tokens/" + leaked["id"])
        if code != 200: raise RuntimeError(text)
        w.cli("backup", "--url", f"http://127.0.0.1:{w.port['n2']}/v1/peers/x", "--token", w.peers["x"]["owner_token"], w.top / "x.zip")
        w.stop("n1"); w.stop("n2")
        if loses:
            for node in ("n1", "n2"): shutil.rmtree(w.dir(node) / "data")
            w.cli("restore", w.top / "x.zip", w.dir("n2"))
        w.start("n1", "n2")
        w.peers["x"]["owner_token"] = eventually(lambda: w.cli("owner", "token", w.c / "owners/x", must=False).stdout.strip(), 40)
        w.need("n1", "n2")
        before = w.query("n2", token=leaked["token"])[0]
        place("n0"); time.sleep(2)
        wrote = w.http("n0", "x", "POST", "/facts", {"add": {"f": [["by the revoked token"]]}}, leaked["token"])
        kept = [leaked["id"] in (w.dir(n) / "tokens/x.json.revoked").read_text() for n in ("n1", "n2")]
        print(f"loses={loses}: the revoked token gets {before} before the move back, and its write {wrote} after; n1 and n2 have it on file: {kept}")
        if wrote[0] == 200: return "a revoked owner's token writes again"
conclude(case)
