#!/usr/bin/env python3
"""The node folders are backed up before the nodes' first start. Later both machines are lost, and are
rebuilt from those and from a backup of the peer. In the control, the folders are backed up after that start."""

import shutil

from _caveats import Site, eventually, main, need


def case(trigger: bool) -> str | None:
    with Site() as w:
        if not trigger:
            w.up()
            w.stop_all("n0", "n1")
        for node in ("n0", "n1"):
            w.save(w.dir(node))
        w.up()
        w.rules("n0")
        need(w.at("x", "backup", w.top / "x.zip").returncode == 0, "no backup")
        version = need(w.write("n0", "before"), "no write")
        _, first, _ = w.query("n0", as_of={"x": version})
        w.stop_all("n0", "n1")
        for node in ("n0", "n1"):
            w.put_back(w.dir(node))
            shutil.rmtree(w.dir(node) / "data/peers", ignore_errors=True)
        w.cli("restore", w.top / "x.zip", w.dir("n0"))
        w.start("n0", "n1")
        need(eventually(lambda: w.has_met("n0"), 60), "the copies have not met")
        if w.status("n0")["state"] != "serving":
            w.go_on("n0", "n1")
        need(eventually(lambda: w.write("n0", "after"), 90), "no write")
        status, again, _ = w.query("n0", as_of={"x": version})
        print(f"version {version}: expected {first}, or version_gone; got", status, again)
        return "one version gives two complete answers" if status == "complete" and again != first else None


main(case)
