#!/usr/bin/env python3
"""A query at one of x's three copies waits for a paused peer. Meanwhile x withdraws an export, which the query then uses.
That copy is cut from its primary. The control has no cut."""

import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from _caveats import Site, as_group, cut, eventually, main, need

PRICES = ".decl price(part: text, cents: int). .mode price(+, ?)."


def case(trigger: bool) -> str | None:
    # x is on n0, n1 and n2, and z on n3, n4 and n0.
    with Site(peers=("x", "a", "b", "z"), nodes=5, copies=3) as w, ThreadPoolExecutor() as pool:
        for number in range(5):
            w.start(f"n{number}", prefix=as_group(number))
        w.up()
        w.program("x", PRICES + " .export price.")
        w.add("x", price=[["PIN", 4242]])
        w.program("z", '.export wanted. wanted("PIN").')
        query = "?- wanted@z(Part), price(Part, Cents)."
        need(eventually(lambda: w.ask("x", query, node="n2")[1], 30), "the query has no row")

        with cut(*([(0, w.port["n2"] + 1), (2, w.port["n0"] + 1)] if trigger else [])):
            for node in ("n3", "n4"):
                w.procs[node].send_signal(signal.SIGSTOP)
            body = {"query": query, "deadline_ms": 60_000}
            asked = pool.submit(w.http, "n2", "x", "POST", "/query", body, w.peers["x"]["auditor_token"], timeout=70)
            time.sleep(5)
            w.program("x", PRICES)
            time.sleep(5)
            need(not (trigger and asked.done()), "the query did not wait")
            for node in ("n3", "n4"):
                w.procs[node].send_signal(signal.SIGCONT)
            code, reply = asked.result()
        print("expected denied; got", code, reply)
        need(code == 200, "the query failed in another way")
        if any(json.loads(line).get("rows") for line in reply.splitlines() if line.strip()):
            return "a query reads a relation five seconds after its export was withdrawn"
        return None


main(case)
