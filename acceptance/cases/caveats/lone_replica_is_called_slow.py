#!/usr/bin/env python3
"""B1970: just after a node loses the others, a verdict says `deadline` of a peer that has a lone replica there.

All nodes but x's primary are paused, and x is asked at once. It needs z, which has a replica on that node.
In the control it needs y, which has none.
"""

import json
import signal
from concurrent.futures import ThreadPoolExecutor

from _caveats import Site, eventually, main, need

DEADLINES = (1500, 2500, 3000)


def case(trigger: bool) -> str | None:
    # x is on n0, n1 and n2, y on n1, n2 and n3, and z on n2, n3 and n0.
    with Site(peers=("x", "y", "z"), nodes=4, copies=3) as w, ThreadPoolExecutor() as pool:
        w.up()
        for peer in "xyz":
            w.program(peer, ".decl f(a: int). .export f.")
            w.add(peer, f=[[1]])
        needed = "z" if trigger else "y"
        query = f"?- f(X), f@{needed}(X)."
        need(eventually(lambda: w.ask("x", query, node="n0")[1], 30), "the query has no row")

        def missing(deadline: int) -> list[tuple[str, str]]:
            body = {"query": query, "deadline_ms": deadline}
            code, reply = w.http("n0", "x", "POST", "/query", body, w.peers["x"]["auditor_token"], timeout=30)
            need(code == 200, f"the query got {code}")
            return [(each["peer"], each["reason"]) for each in json.loads(reply.splitlines()[-1])["missing"]]

        others = [w.procs[node] for node in ("n1", "n2", "n3")]
        for process in others:
            process.send_signal(signal.SIGSTOP)
        try:
            verdicts = dict(zip(DEADLINES, pool.map(missing, DEADLINES), strict=True))
        finally:
            for process in others:
                process.send_signal(signal.SIGCONT)
        print(f"expected {needed} unreachable; got", verdicts)
        if any(verdict != [(needed, "unreachable")] for verdict in verdicts.values()):
            return "a verdict gives `deadline` for a peer that no copy can answer for, or names a healthy one"
        return None


main(case)
