#!/usr/bin/env python3
""""A comparison guards the arithmetic written after it" (interface.md section 1), but these queries divide by zero.

The arithmetic runs first if the guard's variable comes from a later `=`, or if the arithmetic is inside an aggregate.
"""
import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import Refused, running  # noqa: E402


def case(cluster):
    cluster.put_rules("acme", ".decl lot(n: int).\n.export lot.")
    cluster.write("acme", {"lot": [[0], [1], [2]]})
    cluster.put_rules("forge", ".decl made(n: int, good: int).\n.export made.")
    cluster.write("forge", {"made": [[0, 0], [1, 1], [2, 2]]})
    wrong = []
    for text in ("?- lot(N), Twice > 0, Share = 10 / N, Twice = N * 2.",
                 "?- lot(N), Good > 0, Total = sum { S : S = 10 / N }, made@forge(N, Good)."):
        answer = cluster.query("acme", text)
        assert len(answer.rows) == 2, answer
        if answer.status != "complete":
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
