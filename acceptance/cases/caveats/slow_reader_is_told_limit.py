#!/usr/bin/env python3
"""A client asks for 400,000 rows, and pauses for longer than `http.patience`. The control reads at once."""

import contextlib
import http.client
import json
import time

from _caveats import Site, main, need


def case(trigger: bool) -> str | None:
    with Site() as w:
        with (w.dir("n0") / "node.conf").open("a") as settings:
            settings.write("\nhttp.patience = 6s\n")
        w.up()
        w.rules("n0")
        w.add("x", f=[[f"PART-{number:032}"] for number in range(632)])
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", w.port["n0"], timeout=60)) as connection:
            body = json.dumps({"query": "?- f(A), f(B).", "deadline_ms": 120_000})
            token = w.peers["x"]["auditor_token"]
            connection.request("POST", "/v1/peers/x/query", body, {"Authorization": f"Bearer {token}"})
            time.sleep(12 if trigger else 0)
            try:
                last = connection.getresponse().read().splitlines()[-1]
            except (OSError, http.client.HTTPException) as problem:
                print("the node hung up:", repr(problem))
                return None
        print("expected no `limit`; got", last[:300])
        verdict = json.loads(last)
        if any(each["reason"] == "limit" for each in verdict["missing"]):
            return "a query that fits ends with limit"
        need(verdict["status"] == "complete", "the query failed in another way")
        return None


main(case)
