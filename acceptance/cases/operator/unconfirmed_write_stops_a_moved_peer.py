#!/usr/bin/env python3
"""The primary dies with a write that never reached the replica, and is moved. The replica sees the link end, and later restarts on its own disk.
The control has the same faults and no move. Needs root, nft and a network namespace of its own."""
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually

def case(move):
    with World() as w:
        w.start("n0", "n1"); w.need("n0", "n1"); w.rules("n0"); w.write("n0", "old")
        request = w.request("n2"); placement = w.sign("n2", "n1")
        links = ", ".join(str(p + 1) for p in w.port.values())
        subprocess.run(["nft", "-f", "-"], check=True, text=True, input=f"table ip cut {{ chain out {{ type filter hook output priority 0\ntcp dport {{ {links} }} drop\ntcp sport {{ {links} }} drop\n}}\n}}")
        unconfirmed = w.write("n0", "unconfirmed"); w.stop("n0", signal.SIGKILL)
        eventually(lambda: not w.status("n1")["paired"], 20); time.sleep(1); w.stop("n1")
        subprocess.run(["nft", "delete", "table", "ip", "cut"])
        if unconfirmed: raise RuntimeError("the write was acknowledged")
        if move:
            w.cli("authority", "admit", w.auth, request, placement); w.install("n2", True); w.install("n1"); w.start("n2")
        w.start("n0", "n1")
        serves = eventually(lambda: w.status("n1")["state"] == "serving", 35)
        print(f"move={move}:", w.status("n1"))
        if not serves: return "no disk went back, all nodes run, and the peer serves nothing"
conclude(case)
