#!/usr/bin/env python3
"""A token is revoked, and the primary's whole folder goes back while a new owner's folder moves the replica. The control signs with the first owner's folder."""
import shutil
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually

def case(new):
    with World() as w:
        w.start("n0", "n1"); w.need("n0", "n1"); w.rules("n0"); w.write("n0", "a")
        made = w.token("n0", "dana", "owner")
        w.stop("n0"); shutil.copytree(w.dir("n0"), w.top / "snapshot"); w.start("n0"); w.need("n0", "n1")
        if not eventually(lambda: w.http("n0", "x", "DELETE", "/tokens/" + made["id"])[0] in (200, 204), 15): raise RuntimeError("not revoked")
        w.cli("authority", "admit", w.auth, w.request("n2")); w.install("n2", True)
        owner = w.top / "new" if new else w.c / "owners/x"
        w.cli("owner", "place", owner, "x", "--primary", w.dir("n0"), "--replica", w.dir("n2"))
        w.stop("n0", signal.SIGKILL); shutil.rmtree(w.dir("n0")); shutil.copytree(w.top / "snapshot", w.dir("n0"))
        w.cli("authority", "place", w.auth, owner / "placement.txt", *(["--new-owner"] if new else []))
        for n in ("n0", "n1", "n2"):
            if new and n != "n2": (w.dir(n) / "owners.txt").write_text("")
            w.install(n)
        w.start("n2", "n0")
        version = eventually(lambda: w.write("n0", "b"), 45)
        minted = w.http("n0", "x", "POST", "/tokens", {"name": "eve", "role": "owner"}, made["token"])[0]
        print(f"new={new}: a write {version}; the revoked token asks for a new owner's token: {minted}; {w.status('n0').get('reason')}")
        if minted in (200, 201): return "the revoked token makes an owner's token"
        if not version: return "all nodes run, and the peer takes no write"
conclude(case)
