#!/usr/bin/env python3
"""B1887: a peer that only a query's first atom reaches is sent the values of its second.

In the control the first atom is in a rule of the query's own.
"""

import sys

from member import Member, main, outcome, require, running

FIRST = "w(P, M) :- source@maker(pin, P, M). ?- w(P, M)" if "--control" in sys.argv else "?- source@maker(pin, P, M)"


def case() -> str | None:
    with running(["acme", "p", "maker", "q"], 4) as cluster:  # acme is on n0 and n1, and the maker on n2 and n3.
        cluster.put_rules("acme", "ready().")
        cluster.signal("n3")
        maker = Member(cluster, "maker").connect(0)
        seen = b""
        for _ in range(10):
            outcome(cluster, "acme", FIRST + ', makes@M("PROJECT-X").', deadline_ms=3000)
            seen += b"".join(message.frame for message in maker.messages(0.3))
            if b"source" in seen:
                break
        maker.hang_up()
        require(b"source" in seen, "the maker was not called")
        return "the maker has seen a number that it was not asked about" if b"PROJECT-X" in seen else None


main(case)
