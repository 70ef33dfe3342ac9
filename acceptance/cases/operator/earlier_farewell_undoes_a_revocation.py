#!/usr/bin/env python3
"""The primary's machine is replaced while it runs, and the peer goes back to it when the new one is given up. A token is revoked, that machine is replaced again,
and the replica's data/ goes back to before the revocation. The replica still has the first farewell, and passes it on as if it were the second.
The machine that leaves is paused for some seconds. The control deletes the first farewell from the replica's folder."""
import shutil
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually

def revoke(w, made):
    if not eventually(lambda: w.http("n0", "x", "DELETE", "/tokens/" + made["id"])[0] in (200, 204), 15): raise RuntimeError("not revoked")

def replace_primary(w, node):
    w.cli("authority", "admit", w.auth, w.dir(node) / "request.pem", w.c / "owners/x/placement.txt", "--replace")
    w.cli("member", "install", w.dir(node), w.auth / "directory.txt", w.auth / "ca.pem", w.auth / "issued" / "n0.pem")
    w.install("n1")

def request(w, node):
    w.port[node] = w.next_port; w.next_port += 2
    w.cli("member", "request", w.dir(node), "--name", "n0", "--host", "127.0.0.1", "--port", w.port[node], "--peers", "x")
    w.sign(node, "n1")

def case(kept):
    with World() as w:
        w.start("n0", "n1"); w.need("n0", "n1"); w.rules("n0"); w.write("n0", "a")
        revoke(w, w.token("n0", "carl")); made = w.token("n0", "dana", "owner")
        request(w, "n2"); replace_primary(w, "n2"); w.start("n2")
        if not eventually(lambda: w.write("n2", "b"), 60): raise RuntimeError("no write after the first replacement")
        w.need("n2", "n1"); w.stop("n0"); w.stop("n2"); w.cli("member", "request", w.dir("n0")); w.sign("n0", "n1", "--former-is-off"); replace_primary(w, "n0"); w.start("n0")
        if not eventually(lambda: w.write("n0", "c"), 60): raise RuntimeError("no write after the return")
        w.stop("n1"); shutil.copytree(w.dir("n1") / "data", w.top / "snapshot"); w.start("n1"); w.need("n0", "n1")
        revoke(w, made)
        request(w, "n3")
        w.stop("n1", signal.SIGKILL); shutil.rmtree(w.dir("n1") / "data"); shutil.copytree(w.top / "snapshot", w.dir("n1") / "data")
        (w.dir("n1") / "tokens/x.json.signed").unlink(missing_ok=True)     # or the later list would still be there
        farewells = list(w.dir("n1").glob("tokens/*.farewell"))
        if not kept:
            for file in farewells: file.unlink()
        w.procs["n0"].send_signal(signal.SIGSTOP)
        replace_primary(w, "n3"); w.start("n1", "n3")
        listing = lambda: w.http("n3", "x", "GET", "/tokens", token=made["token"])[0]
        eventually(lambda: w.status("n3")["state"][:2] != "0 ", 40); eventually(lambda: listing() == 200, 12)
        early = listing()
        w.procs["n0"].send_signal(signal.SIGCONT)
        eventually(lambda: listing() == 401, 60)
        late, dismissed = listing(), (w.dir("n0") / "dismissed.txt").exists()
        minted = w.http("n3", "x", "POST", "/tokens", {"name": "eve", "role": "owner"}, made["token"])[0]
        print(f"kept={kept}: {len(farewells)} earlier farewell; the revoked token got {early} during the pause and {late} after it; n0 dismissed: {dismissed}; a new owner's token: {minted}")
        if 200 in (early, late): return "the revoked token works again"
conclude(case)
