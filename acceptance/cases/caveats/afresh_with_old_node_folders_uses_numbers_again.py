#!/usr/bin/env python3
"""Both machines are lost, and are rebuilt from backups of their node folders. The owner begins afresh.
In the control, the node folders survive, and only the data is lost."""

import shutil

from _caveats import Site, eventually, main, need
from world import RULES


def case(trigger: bool) -> str | None:
    with Site() as w:
        w.up()
        w.rules("n0")
        w.stop_all("n0", "n1")
        for node in ("n0", "n1"):
            w.save(w.dir(node))
        w.up()
        version = max(need(w.write("n0", f"before {number}"), "no write") for number in range(4))
        _, first, _ = w.query("n0", as_of={"x": version})
        w.stop_all("n0", "n1")
        for node in ("n0", "n1"):
            if trigger:
                w.put_back(w.dir(node))
            shutil.rmtree(w.dir(node) / "data/peers")
        w.start("n0", "n1")
        afresh = ("n0", "x", "PUT", "/rules?afresh=true", RULES.encode())
        need(eventually(lambda: w.http(*afresh, kind="text/plain", timeout=60)[0] == 200, 90), "no new beginning")
        for number in range(4):
            need(w.write("n0", f"after {number}"), "no write")
        status, again, _ = w.query("n0", as_of={"x": version})
        print(f"version {version}: expected {first}, or version_gone; got", status, again)
        return "one version gives two complete answers" if status == "complete" and again != first else None


main(case)
