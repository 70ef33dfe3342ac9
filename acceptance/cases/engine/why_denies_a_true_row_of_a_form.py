#!/usr/bin/env python3
"""POST /why says 404, "that row is not in the answer", of a row of the upstream form that is in the answer, whenever a maker is down.

The form is asked while all is well, and its rows and versions are noted. Then both copies of one maker are killed, and each row is put to /why
with those versions as as_of. A row that can't be proved without that maker should get 503, as it does for the plain query.
Instead the Prover judges the part of the evidence that has come as if it were all, and says at once that the row is not in the answer.
"""
import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import Refused, alive, running

def why(cluster, request):
    start = time.monotonic()
    try:
        cluster.call("a", "POST", "/why", json.dumps(request).encode(), token="auditor")
        return 200, "a proof", time.monotonic() - start
    except Refused as e:
        return e.status, e.error["message"][:60], time.monotonic() - start


def main():
    with running(["a", "x", "c", "y", "b"], 4, "-Xmx256m") as cluster:  # a and b on n0 and n1, c on n2 and n3
        rules = cluster.command("rules", "standard").stdout
        for peer, part, lines in [("a", "K", [["K", "P1", "c", 1]]), ("c", "P1", [["P1", "P2", "b", 1]]), ("b", "P2", [])]:
            cluster.put_rules(peer, rules)
            cluster.write(peer, add={"part": [[part]], "bom": lines, "raw": [] if lines else [[part]], "certificate": [[part, "AS9100", "2099-01-01"]]})
        form = {"form": "upstream", "parameters": {"part": "K"}, "deadline_ms": 4000}
        with cluster.request("a", "POST", "/query", json.dumps(form | {"deadline_ms": 20_000}).encode(), token="auditor") as response:
            lines = [json.loads(line) for line in response]
        rows, verdict = [row for line in lines for row in line.get("rows", [])], lines[-1]
        pinned = {"as_of": verdict["versions"], "today": verdict["today"]}
        if verdict["status"] != "complete" or len(rows) != 3 or any(why(cluster, form | pinned | {"row": row})[0] != 200 for row in rows):
            print("could not set the case up:", lines)
            return 2
        cluster.signal("n2")
        cluster.signal("n3")
        time.sleep(1)
        print("the plain query:", why(cluster, {"query": '?- source("K", P, M).', "row": ["P2", "b"], "deadline_ms": 4000} | pinned))
        denied = 0
        for row in rows:
            status, message, seconds = why(cluster, form | pinned | {"row": row})
            print(f"the form's row {row[:3]}: {status} after {seconds:.2f} s: {message}")
            denied += status == 404
        print(f"BUG: {denied} of the 3 rows of a complete answer are said not to be in it" if denied else "ok: no true row was denied")
        return 1 if denied else 0


sys.exit(main())
