#!/usr/bin/env python3
"""A price is exported to the buyer and the broker. The buyer's query reaches a third member, whose rule calls the
broker, and gives one row for each cent. It reads their number in its own disclosure log.
In the control, the broker exports `to` the buyer."""

import re
import time

from _caveats import Site, main, need


def case(trigger):
    with Site(("buyer", "third", "broker", "maker")) as w:
        w.up()
        w.program("maker", ".decl price(cents: int). .export price to buyer, broker.")
        w.add("maker", price=[[73]])
        w.program("broker", f"quote(C) :- price@maker(C). .export quote{'' if trigger else ' to buyer'}.")
        w.program("third", ".decl n(i: int). .export offer. offer(I) :- quote@broker(C), n(I), I <= C.")
        w.add("third", n=[[number] for number in range(1, 200)])
        need(not w.ask("third", "?- quote@broker(C).")[1], "the third member may read the price anyway")
        print("the buyer's query:", w.ask("buyer", "?- offer@third(I).")[0])
        time.sleep(5)
        log = "".join(w.http(node, "third", "GET", "/disclosures")[1] for node in ("n0", "n1"))
        learnt = sum(map(int, re.findall(r'"tuples": ?(\d+)', log)))
        print("expected the third member to learn nothing; its log gives the price as", learnt)
        if learnt == 73:
            return "a member that is not listed has read the price"


main(case)
