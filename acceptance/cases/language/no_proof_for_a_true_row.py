#!/usr/bin/env python3
"""`POST /why` answers 400 for a row of a complete answer, at that answer's versions. It should give a proof.

The proof's query binds the row's values first, so the first rule calls a peer `nobody` that the query itself never names. That failure
holds back the aggregate in the second rule, which is the one that gives the row.
"""
import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import Refused, running  # noqa: E402


def case(cluster):
    cluster.put_rules("acme", """.decl bom(part: text, supplier: text).
        .export contact.
        contact(S) :- not banned@S(), bom(_, S).
        contact(nobody) :- N = count { P : listed@forge(P) }, N > 0.
        listed(bolt).
        .export listed.""")
    cluster.put_rules("forge", ".decl banned().\n.export banned, listed.\nlisted(P) :- listed@acme(P).")
    cluster.write("acme", {"bom": [["spar", "forge"]]})
    answer = cluster.query("acme", "?- contact(S).")
    assert answer.status == "complete" and sorted(answer.rows) == [("forge",), ("nobody",)], answer
    request = {"query": "?- contact(S).", "row": ["nobody"], "as_of": answer.versions, "today": answer.today}
    try:
        cluster.call("acme", "POST", "/why", json.dumps(request).encode())
        return []
    except Refused as refusal:
        return [f"the row is in a complete answer, but why gives {refusal}"]


if __name__ == "__main__":
    try:
        with running(["acme", "forge"], 2) as started:
            wrong = case(started)
    except Exception as error:
        print("could not set the case up:", repr(error))
        sys.exit(2)
    print("BUG: " + "\n     ".join(wrong) if wrong else "ok")
    sys.exit(1 if wrong else 0)
