#!/usr/bin/env python3
"""A backup is restored as the runbook says, and the peer is written. The control restores nothing."""

import shutil

from _caveats import Site, eventually, main, need


def case(trigger):
    with Site() as w:
        w.up()
        w.rules("n0")
        w.write("n0", "a")
        need(w.at("x", "backup", w.top / "x.zip").returncode == 0, "no backup")
        version = w.write("n0", "before")
        _, first, _ = w.query("n0", as_of={"x": version})
        w.stop_all("n0", "n1")
        if trigger:
            for node in ("n0", "n1"):
                shutil.rmtree(w.dir(node) / "data/peers/x")
            w.cli("restore", w.top / "x.zip", w.dir("n0"))
        w.start("n0", "n1")
        if not w.paired("n0", "n1", seconds=25):
            w.go_on("n0", "n1")
        need(eventually(lambda: w.write("n0", "after"), 30), "no write")
        status, again, _ = w.query("n0", as_of={"x": version})
        print(f"version {version}: expected {first}, or version_gone; got", status, again)
        if status == "complete" and again != first:
            return "one version gives two different complete answers"


main(case)
