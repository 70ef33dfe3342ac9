#!/usr/bin/env python3
"""z reads a write at x's replica while the primary is down. Both of x's machines go back to snapshots while z is off. z returns,
which stops the replica, and the owner signs for the loss. The control restarts the primary before that signature."""

import time

from _caveats import Site, eventually, main, need


def case(trigger: bool) -> str | None:
    with Site(("x", "y", "z"), 4) as w:
        w.up()
        w.rules("n0")
        w.stop_all("n0", "n1")
        for node in ("n0", "n1"):
            w.save(w.dir(node))
        w.up()
        version = w.write("n0", "seen")
        w.stop("n0")
        need(w.ask("z", "?- f@x(K).")[1] == ["seen"], "z has not read the write")
        time.sleep(1)
        w.stop_all("n1", "n2", "n3")
        for node in ("n0", "n1"):
            w.put_back(w.dir(node))
        w.start("n0", "n1")
        w.need("n0", "n1")
        w.start("n2", "n3")
        need(eventually(lambda: "--go-on-from" in w.status("n0").get("reason", ""), 40), "the loss is not named")
        if not trigger:
            w.stop("n0")
            w.start("n0")
        w.go_on("n0", "n1")
        need(eventually(lambda: w.write("n0", "new"), 90), "no write")
        status, again, _ = w.query("n0", as_of={"x": version})
        print(f"version {version}: expected ['seen'], or version_gone; got", status, again)
        return "one version gives two complete answers" if status == "complete" and again != ["seen"] else None


main(case)
