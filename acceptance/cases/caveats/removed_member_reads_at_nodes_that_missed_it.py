#!/usr/bin/env python3
"""A member is removed while both of x's nodes are off. They return when only the removed member's nodes run, which
keep their old directory. In the control, a node that has heard runs too."""

from _caveats import Site, eventually, main, need


def case(trigger):
    with Site(("x", "p", "gone", "q", "y"), nodes=5) as w:  # x is on n0 and n1, and gone on n2 and n3.
        for peer in "pq":
            w.cli("authority", "remove", w.auth, "--peer", peer)
            del w.peers[peer]
        for node in w.port:
            w.install(node)
        w.up()
        w.program("x", "price(73). .export price.")
        need(eventually(lambda: w.ask("gone", "?- price@x(C).")[1], 30), "the member can't read before its removal")
        w.stop_all(*w.port)
        w.cli("authority", "remove", w.auth, "--peer", "gone")
        w.install("n4")
        w.start("n0", "n1", "n2", "n3", *([] if trigger else ["n4"]))
        w.need("n0", "n1")
        if not trigger:
            latest = (w.auth / "directory.txt").read_text()
            need(eventually(lambda: all((w.dir(n) / "directory.txt").read_text() == latest for n in ("n0", "n1")), 30), "x has not heard")
        rows = eventually(lambda: w.ask("gone", "?- price@x(C).")[1], 20)
        print("expected no rows; got", rows)
        if rows:
            return "a removed member has read an export"


main(case)
