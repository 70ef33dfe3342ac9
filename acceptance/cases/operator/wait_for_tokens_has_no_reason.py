#!/usr/bin/env python3
"""The replica moves from n1 to n2, and n1 is switched off. n0's machine is then rebuilt from an earlier backup of its
node folder, so it waits to hear from n1 which tokens are revoked. Its status must say so."""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from world import World, eventually

with World() as w:
    w.cli("authority", "admit", w.auth, w.request("n2"))
    w.install("n2", True)
    w.start("n0", "n1", "n2")
    w.need("n0", "n1")
    w.rules("n0")
    shutil.copytree(w.dir("n0"), w.top / "n0", ignore=shutil.ignore_patterns("data"))
    w.cli("authority", "place", w.auth, w.sign("n0", "n2"))
    for node in w.procs:
        w.install(node)
    w.need("n0", "n2")
    w.stop("n1")
    w.stop("n0")
    shutil.rmtree(w.dir("n0"))
    shutil.copytree(w.top / "n0", w.dir("n0"))
    w.install("n0")
    w.start("n0")
    assert eventually(lambda: "tokens are revoked (node n1)" in w.status("n0").get("reason", ""), 40), w.status("n0")
    assert "--former-is-off" in w.status("n0")["reason"]
print("ok")
