#!/usr/bin/env python3
"""z reads a write at x's primary. Both of x's machines go back to snapshots while z is off. The primary stops, and z returns.
The control only restarts them."""

import time

from _caveats import Site, main, need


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
        time.sleep(1)
        w.stop_all("n0", "n1", "n2", "n3")
        print("z has the notes", sorted(note.name for note in (w.dir("n2") / "witnessed").iterdir()))
        for node in ("n0", "n1") if trigger else ():
            w.put_back(w.dir(node))
        w.start("n0", "n1")
        w.need("n0", "n1")
        w.stop("n0")
        w.start("n2", "n3")
        w.need("n2", "n3", peer="z")
        status, rows, _ = w.ask("z", "?- f@x(K).")
        print("expected ['seen'], or an incomplete answer; got", status, rows)
        need(trigger or status == "complete", "the replica does not answer")
        return "z is answered without a write that it has seen" if status == "complete" and not rows else None


main(case)
