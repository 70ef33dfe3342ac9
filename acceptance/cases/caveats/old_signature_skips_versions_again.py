#!/usr/bin/env python3
"""Long after its owner signed for a restore, a peer restarts with its primary's disk empty. It has lost no write, so
it must keep its version. In the control, there was no restore."""

import shutil

from _caveats import Site, main, need


def case(trigger: bool) -> str | None:
    with Site() as w:
        w.up()
        w.rules("n0")
        if trigger:
            need(w.at("x", "backup", w.top / "x.zip").returncode == 0, "no backup")
            w.add("x", f=[["lost"]])
            w.stop_all("n0", "n1")
            for node in ("n0", "n1"):
                shutil.rmtree(w.dir(node) / "data/peers/x")
            w.cli("restore", w.top / "x.zip", w.dir("n0"))
            w.start("n0", "n1")
            w.go_on("n0", "n1")
            w.need("n0", "n1")

        before = w.add("x", f=[["kept"]])
        w.stop_all("n0", "n1")
        shutil.rmtree(w.dir("n0") / "data/peers/x")
        w.up()
        after = w.add("x", f=[["next"]])
        return None if after == before + 1 else f"the write after version {before} got {after}"


main(case)
