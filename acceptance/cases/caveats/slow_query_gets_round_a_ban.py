#!/usr/bin/env python3
"""A query with no `as_of` reads b, and waits for a peer that is down. Meanwhile b bans X, and acme then stores it.
In the control, the query is asked after both writes."""

import time
from concurrent.futures import ThreadPoolExecutor

from _caveats import Site, main, need

QUERY = '?- not banned@b("other"), ready@slow(), shown@acme(X).'


def case(trigger):
    with Site(("acme", "p", "slow", "q", "b"), nodes=4) as w, ThreadPoolExecutor() as pool:  # slow is on n2 and n3.
        w.up()
        w.program("b", ".decl banned(x: text). .export banned.")
        w.program("slow", "ready(). .export ready.")
        w.program("acme", ".decl secret(x: text). .export shown. shown(X) :- secret(X), not banned@b(X).")
        w.stop_all("n2", "n3")

        def ask():
            request = {"query": QUERY, "deadline_ms": 60_000}
            return pool.submit(w.call, "p", "POST", "/query", request, "auditor", timeout=70)

        early = ask() if trigger else None
        time.sleep(3)
        w.add("b", banned=[["X-1"]])
        w.add("acme", secret=[["X-1"], ["open"]])
        w.start("n2", "n3")
        reply = (early or ask()).result()[1]
        print(reply[-600:])
        need('"complete"' in reply, "the answer is incomplete")
        if "X-1" in reply:
            return "a row that was at no time readable was given to a rival"


main(case)
