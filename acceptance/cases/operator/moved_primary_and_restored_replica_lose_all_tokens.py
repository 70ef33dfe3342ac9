#!/usr/bin/env python3
"""A token is made. The primary moves to another node, and the replica restarts with its data/ lost and a current backup restored.
The former primary runs and is a member. The control only restarts the replica."""
import shutil
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually

def case(damaged):
    with World() as w:
        w.start("n0", "n1"); w.need("n0", "n1"); w.rules("n0"); w.write("n0", "a")
        if not (made := eventually(lambda: w.token("n0", "dana"), 15)): raise RuntimeError("no token")
        w.cli("backup", "--url", f"http://127.0.0.1:{w.port['n0']}/v1/peers/x", "--token", w.peers["x"]["owner_token"], w.top / "x.zip")
        w.cli("authority", "admit", w.auth, w.request("n2"), w.sign("n2", "n1"))
        w.stop("n1", signal.SIGKILL)
        if damaged:
            shutil.rmtree(w.dir("n1") / "data"); w.cli("restore", w.top / "x.zip", w.dir("n1"))
        w.install("n2", True); w.install("n1"); w.start("n1", "n2")
        def serves(): return all(w.http(n, "x", "GET", "/status")[0] == 401 or w.status(n).get("paired") for n in ("n1", "n2"))
        if not eventually(serves, 50): raise RuntimeError(f"no meeting: {w.status('n2')}")
        works = eventually(lambda: w.query("n2", token=made["token"])[0] == "complete", 30)
        print(f"damaged={damaged}: the token gets", [w.query(n, token=made["token"])[0] for n in ("n1", "n2")], "and the owner's", [w.query(n)[0] for n in ("n1", "n2")])
        print(*[line for n in ("n1", "n2") for line in (w.top / f"{n}.log").read_text().splitlines() if "token" in line or "in step" in line][-5:], sep="\n")
        if not works: return "every token of the peer is lost"
conclude(case)
