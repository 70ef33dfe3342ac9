#!/usr/bin/env python3
"""Both machines go back to snapshots, and no other node has read the later write. In the control, the operator then
takes a backup and restores it."""

import shutil

from _caveats import Site, eventually, main, need


def case(trigger: bool) -> str | None:
    with Site() as w:
        w.up()
        w.rules("n0")
        w.stop_all("n0", "n1")
        for node in ("n0", "n1"):
            w.save(w.dir(node))
        w.up()
        version = need(w.write("n0", "before"), "no write")

        w.stop_all("n0", "n1")
        for node in ("n0", "n1"):
            w.put_back(w.dir(node))
        w.up()
        if not trigger:
            need(w.at("x", "backup", w.top / "x.zip").returncode == 0, "no backup")
            w.stop_all("n0", "n1")
            for node in ("n0", "n1"):
                shutil.rmtree(w.dir(node) / "data/peers/x")
            w.cli("restore", w.top / "x.zip", w.dir("n0"))
            w.up()

        need(eventually(lambda: w.write("n0", "after"), 60), "no write")
        status, rows, _ = w.query("n0", as_of={"x": version})
        print(f"version {version}: expected ['before'], or version_gone; got", status, rows)
        return "one version gives two complete answers" if status == "complete" and rows != ["before"] else None


main(case)
