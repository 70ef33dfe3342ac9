#!/usr/bin/env python3
"""A token is made. The primary hears of a move of its replica, and its data/ goes back to before the token, before the new replica has started.
The former replica runs and has the token. In the control the primary hears of the move only after its disk went back."""
import shutil
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually

def case(ran):
    with World() as w:
        w.start("n0", "n1"); w.need("n0", "n1"); w.rules("n0"); w.write("n0", "a")
        w.stop("n0"); shutil.copytree(w.dir("n0") / "data", w.top / "snapshot"); w.start("n0"); w.need("n0", "n1")
        if not (made := eventually(lambda: w.token("n0", "dana"), 15)): raise RuntimeError("no token")
        w.cli("authority", "admit", w.auth, w.request("n2"), w.sign("n0", "n2")); w.install("n2", True)
        if ran: w.install("n0"); time.sleep(4)
        w.stop("n0", signal.SIGKILL); shutil.rmtree(w.dir("n0") / "data"); shutil.copytree(w.top / "snapshot", w.dir("n0") / "data")
        w.install("n0"); w.start("n0", "n2")
        if not eventually(lambda: w.write("n0", "b"), 50): raise RuntimeError("no write")
        works = eventually(lambda: w.query("n0", token=made["token"])[0] == "complete", 8)
        print(f"ran={ran}: the token gets", [w.query(n, token=made["token"])[0] for n in ("n0", "n2")])
        if not works: return "an acknowledged token is lost"
conclude(case)
