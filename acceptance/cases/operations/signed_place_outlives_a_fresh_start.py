#!/usr/bin/env python3
"""An owner who once signed --go-on-from later begins afresh. Both nodes are then restarted, with sound disks."""

import re
import shutil

from _operations import Site, main
from world import RULES, eventually


def lose_both_stores(w):
    w.down()
    for node in w.port:
        shutil.rmtree(w.dir(node) / "data/peers/x")


def case(trigger):
    with Site() as w:
        w.up()
        w.rules("n0")
        w.at("backup", w.top / "x.zip")
        w.add(f=[["a"]])
        if trigger:
            lose_both_stores(w)
            w.cli("restore", w.top / "x.zip", w.dir("n0"))
            w.start("n0")
            end = eventually(lambda: re.search(r"log ends at ([0-9a-f-]+)", w.status("n0").get("reason", "")), 40)
            if not end:
                raise RuntimeError(f"the status names no place: {w.status('n0')}")
            w.cli("authority", "place", w.auth, w.sign("n0", "n1", "--go-on-from", end[1]))
            w.install("n0")
            w.start("n1")
            w.need("n0", "n1")
        lose_both_stores(w)
        w.start(*w.port)
        eventually(lambda: w.status("n0")["state"] == "conflict", 40)
        w.at("rules", "install", "--afresh", w.file("rules.dl", RULES))
        w.add(f=[["b"]])
        w.down()
        w.start(*w.port)
        return (
            not w.paired("n0", "n1", seconds=30) and f"a plain restart needs the owner: {w.status('n0').get('reason')}"
        )


main(case)
