#!/usr/bin/env python3
"""`/why` should give 404 only if the row is not in the answer, and a proof only if it is (P30). If it can't tell, because a
peer can't be read, it should say so and name that peer (P15, P31), as it does for a plain query.

For a form, and for a query with `limit`, it works from whatever rows have come. So with a supplier down, a finding that is in
the audit gets 404 "that row is not in the answer", at once, at the audit's own versions. And a row beyond a limit is proved.
"""

import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import Refused, running  # noqa: E402

FORMS = {"upstream": {"part": "wing"}, "expiring": {"part": "wing", "days": 90}}
PLAIN = {"query": '?- source("wing", Part, Maker), status@Maker(Part, Status).'}
FIRST = {"query": '?- source("wing", Part, Maker) order by Part limit 1.'}


def ask(cluster, request):
    with cluster.request("acme", "POST", "/query", json.dumps(request).encode(), token="auditor") as response:
        lines = [json.loads(line) for line in response if line.strip()]
    assert lines[-1]["status"] == "complete", lines[-1]
    return [row for line in lines for row in line.get("rows", [])], {"as_of": lines[-1]["versions"], "today": lines[-1]["today"]}


def why(cluster, request, row):
    try:
        cluster.call("acme", "POST", "/why", json.dumps(request | {"row": row, "deadline_ms": 3000}).encode(), token="auditor")
        return 200
    except Refused as refusal:
        return refusal.status


def main():
    with running(["acme", "unused", "forge"], 4, "-Xmx256m") as cluster:
        standard = cluster.command("rules", "standard").stdout
        for peer in ("acme", "forge"):
            cluster.put_rules(peer, standard)
        cluster.write("acme", add={"part": [["wing"]], "bom": [["wing", "spar", "forge", 1]], "certificate": [["wing", "AS9100", "2099-01-01"]]})
        cluster.write("forge", add={"part": [["spar"], ["billet"]], "bom": [["spar", "billet", "forge", 1]], "raw": [["billet"]],
                                    "certificate": [["spar", "AS9100", "2099-01-01"], ["billet", "AS9100", "2020-01-01"]]})
        cases = []  # (name, request, row, the status while all is well, the status that is never right)
        for name, request in [("a plain query", PLAIN)] + [(f"the form {form}", {"form": form, "parameters": values}) for form, values in FORMS.items()]:
            rows, pins = ask(cluster, request)
            cases.append((f"{name}, the expired billet", request | pins, next(row for row in rows if row[0] == "billet"), 200, 404))
        cases.append(("a query with a limit, a row beyond it", FIRST | ask(cluster, FIRST)[1], ["spar", "forge"], 404, 200))
        if any(why(cluster, request, row) != well for _, request, row, well, _ in cases):
            print("not set up: `why` is wrong even with every node serving")
            return 2

        def wrong_answers(fault):
            statuses = [(name, why(cluster, request, row), never) for name, request, row, _, never in cases]
            for name, status, never in statuses:
                print(f"{fault}: {name}: {status}{' WRONG' * (status == never)}")
            return sum(status == never for _, status, never in statuses)

        cluster.put_rules("forge", standard.replace(".export source, ", ".export "))
        wrong = wrong_answers("forge now denies `source`")
        cluster.put_rules("forge", standard)
        for copy in ("primary", "replica"):
            cluster.signal(cluster.peers["forge"][copy])
        time.sleep(1)
        wrong += wrong_answers("forge is down")
    print(f"BUG: `why` gave {wrong} wrong replies from incomplete answers" if wrong else "ok")
    return 1 if wrong else 0


if __name__ == "__main__":
    sys.exit(main())
