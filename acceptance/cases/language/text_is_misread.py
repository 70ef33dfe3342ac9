#!/usr/bin/env python3
"""Two texts that should be refused are read as something else, and get a complete answer that is wrong for what was meant.

1. interface.md section 4, of `contains` and `starts_with`: "A program that has a relation of such a name keeps its own."
   With a function as an argument, the built-in test takes the relation's place.
2. docs/language.md: what looks like a date in another form, such as `2027-04`, is refused. `2027-10` to `2027-12` are subtractions.
"""
import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import Refused, running  # noqa: E402


def case(cluster):
    cluster.put_rules("acme", ".decl contains(assembly: text, part: text).\n.decl due(day: date).\n.export contains, due.")
    cluster.write("acme", {"contains": [["WING", "SPAR"]], "due": [["2027-12-01"]]})
    assert cluster.query("acme", '?- A = upper("wing"), contains(A, "SPAR").').rows == [("WING",)]
    wrong = []
    for text, right in (('?- contains(upper("wing"), "SPAR").', [()]), ('?- contains(upper("wing"), "IN").', []), ("?- due(D), D = 2027-12.", None)):
        try:
            answer = cluster.query("acme", text)
            if answer.status == "complete" and answer.rows != right:
                wrong.append(f"{text} is complete with the rows {answer.rows}")
        except Refused as refusal:
            assert refusal.status == 400, refusal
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
