#!/usr/bin/env python3
"""z reads one write of x, and x's own auditor reads a later one. Both of x's machines go back to snapshots, z shows the loss,
and the owner signs for it. In the control, z has read the later write too."""

from _caveats import Site, eventually, main, need


def case(trigger: bool) -> str | None:
    with Site(("x", "y", "z"), 4) as w:
        w.up()
        w.rules("n0")
        w.stop_all("n0", "n1")
        for node in ("n0", "n1"):
            w.save(w.dir(node))
        w.up()
        w.write("n0", "seen")
        need(w.ask("z", "?- f@x(K).")[1] == ["seen"], "z has not read the write")
        version = [w.write("n0", f"lost {i}") for i in range(3)][-1]
        _, first, _ = w.query("n0", as_of={"x": version})
        need(trigger or w.ask("z", "?- f@x(K).")[1] == first, "z has not read the last write")
        w.stop_all("n0", "n1")
        for node in ("n0", "n1"):
            w.put_back(w.dir(node))
        w.start("n0", "n1")
        w.go_on("n0", "n1")
        need(eventually(lambda: w.write("n0", "new"), 90), "no write")
        need(all(w.write("n0", f"new {i}") for i in range(3)), "no write")
        status, again, _ = w.query("n0", as_of={"x": version})
        print(f"version {version}: expected {first}, or version_gone; got", status, again)
        return "one version gives two complete answers" if status == "complete" and again != first else None


main(case)
