#!/usr/bin/env python3
"""A token is revoked. The primary's machine is replaced while it runs, and the replica's data/ goes back to before the revocation.
Nobody signs --former-is-off. The control only restarts the replica."""
import shutil
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually

def case(old):
    with World() as w:
        w.start("n0", "n1"); w.need("n0", "n1"); w.rules("n0"); w.write("n0", "a")
        made = w.token("n0", "dana", "owner")
        w.stop("n1"); shutil.copytree(w.dir("n1"), w.top / "snapshot"); w.start("n1"); w.need("n0", "n1")
        if not eventually(lambda: w.http("n0", "x", "DELETE", "/tokens/" + made["id"])[0] in (200, 204), 15): raise RuntimeError("not revoked")
        w.port["n2"] = w.next_port
        w.cli("member", "request", w.dir("n2"), "--name", "n0", "--host", "127.0.0.1", "--port", w.port["n2"], "--peers", "x")
        placement = w.sign("n2", "n1")
        w.stop("n1", signal.SIGKILL)
        if old: shutil.rmtree(w.dir("n1") / "data"); shutil.copytree(w.top / "snapshot/data", w.dir("n1") / "data")
        if old: (w.dir("n1") / "tokens/x.json.signed").unlink(missing_ok=True)     # or the later list would still be there
        w.cli("authority", "admit", w.auth, w.dir("n2") / "request.pem", placement, "--replace")
        w.cli("member", "install", w.dir("n2"), w.auth / "directory.txt", w.auth / "ca.pem", w.auth / "issued" / "n0.pem")
        w.install("n1"); w.start("n1", "n2")
        version = eventually(lambda: w.write("n2", "b"), 50)
        code = w.http("n2", "x", "POST", "/facts", {"add": {"f": [["by the revoked token"]]}}, made["token"])[0]
        print(f"old={old}: the owner's write {version}; a write by the revoked token got {code}; queries", [w.query(n, token=made["token"])[0] for n in ("n1", "n2")], "its list of tokens", w.http("n2", "x", "GET", "/tokens", token=made["token"])[0])
        if code == 200: return "the revoked token writes"
        # Since B211 this peer takes no write at all, so only a request about tokens shows what the primary believes.
        def ask(): return w.http("n2", "x", "GET", "/tokens", token=made["token"])[0]
        if not eventually(lambda: ask() in (200, 401), 50): raise RuntimeError("the new primary takes no token")
        if ask() != 401: return "the revoked token lists the tokens"
        if w.http("n2", "x", "GET", "/tokens")[0] != 200: return "the owner's token is refused too, so that refusal shows nothing"
conclude(case)
