#!/usr/bin/env python3
"""A query at a has read b, and waits for c. Both of b's machines go back to snapshots, its owner gives the lost write up,
and b is written again. The control only restarts them."""

import time
from concurrent.futures import ThreadPoolExecutor

from _caveats import Site, eventually, main, need
from world import RULES

QUERY = {"query": "r(X) :- f@b(X). r(X) :- f@c(X). ?- r(X).", "deadline_ms": 120_000}


def case(trigger):
    with Site(("a", "r0", "b", "r1", "c"), 6) as w, ThreadPoolExecutor() as pool:
        w.up()
        for peer in "abc":
            w.program(peer, RULES)
        w.stop_all("n2", "n3")
        for node in ("n2", "n3"):
            w.save(w.dir(node))
        w.up()
        need(w.write("n2", "first history", "b"), "no write")
        w.stop_all("n4", "n5")
        asking = pool.submit(w.http, "n0", "a", "POST", "/query", QUERY, timeout=130)
        time.sleep(3)
        w.stop_all("n2", "n3")
        for node in ("n2", "n3") if trigger else ():
            w.put_back(w.dir(node))
        w.start("n2", "n3")
        if trigger:
            w.go_on("n2", "n3", "b")
        need(eventually(lambda: w.write("n2", "second history", "b"), 40), "no write")
        w.start("n4", "n5")
        code, answer = asking.result()
        print(answer)
        need(code == 200 and '"status"' in answer, "no verdict")
        return (
            '"status":"complete"' in answer.replace(" ", "")
            and answer.count(' history"') != 1
            and "the answer is not of one history"
        )


main(case)
