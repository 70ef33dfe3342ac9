#!/usr/bin/env python3
"""z reads a write at x's replica while the primary restarts. Later both of x's machines go back to snapshots while z is off,
and z returns. In the control, z reads the write again once the primary is back."""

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
        w.write("n0", "seen")
        w.stop("n0")
        need(w.ask("z", "?- f@x(K).")[1] == ["seen"], "z has not read the write")
        w.up()
        need(trigger or w.ask("z", "?- f@x(K).")[1] == ["seen"], "z has not read it again")
        time.sleep(2)
        w.stop_all("n0", "n1", "n2", "n3")
        print("z has the notes", sorted(note.name for note in (w.dir("n2") / "witnessed").iterdir()))
        for node in ("n0", "n1"):
            w.put_back(w.dir(node))
        w.start("n0", "n1")
        w.need("n0", "n1")
        w.start("n2", "n3")
        w.need("n2", "n3", peer="z")
        need(eventually(lambda: "--go-on-from" in w.status("n0").get("reason", ""), 20), "the loss is not named")
        status, rows, _ = w.ask("z", "?- f@x(K).")
        print("expected an incomplete answer; got", status, rows)
        return "z is answered without a write that it has seen" if status == "complete" else None


main(case)
