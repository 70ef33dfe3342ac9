#!/usr/bin/env python3
"""A token is revoked. The primary is lost and signed off. Both of the replica's signed lists are from before the revocation, and its other files have it.
In the control the list in its own folder is current."""
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually

def case(old):
    with World() as w:
        w.start("n0", "n1"); w.need("n0", "n1"); w.rules("n0"); w.write("n0", "a"); made = w.token("n0", "dana", "owner")
        second = w.dir("n1") / "tokens/x.json.signed"; earlier = second.read_bytes()
        if not eventually(lambda: w.http("n0", "x", "DELETE", "/tokens/" + made["id"])[0] in (200, 204), 15): raise RuntimeError("not revoked")
        w.stop("n0", signal.SIGKILL); w.cli("authority", "admit", w.auth, w.request("n2"), w.sign("n2", "n1", "--former-is-off")); w.stop("n1")
        (w.dir("n1") / "data/tokens/x.json.signed").write_bytes(earlier)
        if old: second.write_bytes(earlier)
        w.install("n2", True); w.install("n1"); w.start("n1", "n2")
        def ask(): return w.http("n2", "x", "GET", "/tokens", token=made["token"])[0]
        if not eventually(lambda: ask() in (200, 401), 50): raise RuntimeError("the new primary takes no token")
        works = eventually(lambda: ask() == 200, 5)
        print(f"old={old}: the revoked token gets {ask()}, and at the replica", w.http("n1", "x", "GET", "/tokens", token=made["token"])[0])
        if works: return "the revoked token works again"
conclude(case)
