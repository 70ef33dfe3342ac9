"""B1154: after an owner's new key, a record from a node that was admitted before it was placed is not verified.

In the control the owner keeps its key.
"""

from _access import CONTROL, conclude
from world import World, eventually

with World(peers=("x", "y"), nodes=3) as w:
    w.start("n0", "n1", "n2")
    w.need("n0", "n1")
    w.rules("n0")
    w.cli("member", "request", w.dir("n2"), "--peers", "x,y")
    w.cli("authority", "admit", w.auth, w.dir("n2") / "request.pem")
    w.install("n2", everything=True)
    w.cli("authority", "place", w.auth, w.sign("n0", "n2"))
    w.install("n0")
    w.need("n0", "n2")
    if not CONTROL:
        before = w.http("n2", "x", "GET", "/placement")
        w.cli("owner", "place", w.top / "owner", "x", "--primary", w.dir("n0"), "--replica", w.dir("n2"))
        w.cli("authority", "place", w.auth, w.top / "owner" / "placement.txt", "--new-owner")
        for owners in (w.dir(node) / "owners.txt" for node in ("n0", "n2")):
            owners.write_text(
                "".join(line for line in owners.read_text().splitlines(True) if not line.startswith("x "))
            )
        for node in ("n0", "n2"):
            w.install(node)
        if not eventually(lambda: (now := w.http("n2", "x", "GET", "/placement"))[0] == 200 and now != before, 30):
            raise RuntimeError("n2 has not taken the new placement")
        w.need("n0", "n2")
    record = w.top / "record.json"
    at = ["--url", f"http://127.0.0.1:{w.port['n2']}", "--at", "x", "--token", w.peers["x"]["auditor_token"]]
    if not eventually(lambda: w.cli("query", "?- f(K).", "--record", record, *at, must=False).returncode == 0, 30):
        raise RuntimeError("n2 gives no record")
    checks = [w.cli("verify", record, *how, must=False) for how in (["--offline", "--ca", w.auth / "ca.pem"], at)]
    conclude(
        "exit 0, offline and online",
        [(each.returncode, each.stdout) for each in checks],
        not any(each.returncode for each in checks),
    )
