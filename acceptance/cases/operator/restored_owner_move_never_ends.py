#!/usr/bin/env python3
"""The replica has moved from n1 to n2. The owner's folder is then restored from the backup made at the founding, and the owner moves the replica to n3.
Every node runs. The control keeps the folder."""
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, conclude, eventually

def case(restores):
    with World() as w:
        owner = w.c / "owners/x"; shutil.copytree(owner, w.top / "backup")
        w.start("n0", "n1"); w.need("n0", "n1"); w.rules("n0"); w.write("n0", "a")
        def move(node):
            w.cli("authority", "admit", w.auth, w.request(node), w.sign("n0", node)); w.install(node, True); w.install("n0"); w.start(node); w.need("n0", node)
            return eventually(lambda: w.write("n0", node), 45)
        if not move("n2"): raise RuntimeError("the first move")
        if restores: shutil.rmtree(owner); shutil.copytree(w.top / "backup", owner)
        version = move("n3")
        print(f"restores={restores}: a write gets version {version};", w.status("n0").get("reason"))
        if not version: return "the peer takes no writes, though every node runs"
conclude(case)
