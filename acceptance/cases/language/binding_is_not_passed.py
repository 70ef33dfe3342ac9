#!/usr/bin/env python3
"""An `=` that is written before a remote call, and could give it a value, is put after the call.

It happens when any comparison that is written earlier can't be applied yet. The call is then `denied`, although it fits the mode as
written (docs/promises.md: "none that fits one as written is denied"); and without a mode the whole relation is shipped
(interface.md: "comparisons are applied as early as they can be").
"""
import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import Refused, running  # noqa: E402


def case(cluster):
    cluster.put_rules("acme", ".decl part(id: text).\n.export part.")
    cluster.write("acme", {"part": [["p7"]]})
    cluster.put_rules("forge", ".decl stock(part: text, n: int).\n.export stock, guarded.\n.mode guarded(+, ?).\nguarded(P, N) :- stock(P, N).")
    cluster.write("forge", {"stock": [[f"P{i}", i] for i in range(50_000)]})
    wrong = []
    for relation in ("guarded", "stock"):
        late = cluster.query("acme", f"?- part(P), U = upper(P), {relation}@forge(U, N), N > 0.")
        assert late.status == "complete" and len(late.rows) == 1 and late.stats["tuples_shipped"] < 10, late
        text = f"?- part(P), N > 0, U = upper(P), {relation}@forge(U, N)."
        early = cluster.query("acme", text)
        if early.status != "complete":
            wrong.append(f"{text} gives {early.missing}")
        elif early.stats["tuples_shipped"] > 100:
            wrong.append(f"{text} ships {early.stats['tuples_shipped']} tuples for one row")
    text = "?- U = upper(P), guarded@forge(U, N), part(P)."  # "Stored local relations ... are applied as early as they can be"
    if (answer := cluster.query("acme", text)).status != "complete":
        wrong.append(f"{text} gives {answer.missing}")
    return wrong


if __name__ == "__main__":
    try:
        with running(["acme", "forge"], 2) as started:
            wrong = case(started)
    except Exception as error:
        print("could not set the case up:", repr(error))
        sys.exit(2)
    print("BUG: " + "\n     ".join(wrong) if wrong else "ok")
    sys.exit(1 if wrong else 0)
