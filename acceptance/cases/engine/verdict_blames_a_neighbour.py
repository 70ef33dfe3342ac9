#!/usr/bin/env python3
"""A verdict of `deadline` or `limit` names a peer that had one fact to give, and does not name the peer that could not.

Peers slow and quick have their copies on the same nodes. The query calls slow, which can't finish, and then quick, which has one fact.
`missing` should name slow. It names only quick, since a site blames whichever of its peers was called last.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import running

RULES = """
.decl n(x: int).
.export endless, huge, one.
endless(A) :- n(A), n(B), n(C), A + B + C < 0.
huge(0).
huge(Y) :- huge(X), n(A), Y = X * 2000 + A + 1, Y < 4000000000000.
one(1).
"""


def main():
    with running(["a", "x", "slow", "y", "f", "g", "quick"], 4, "-Xmx256m") as cluster:  # slow and quick on n2 and n3
        for peer in ["a", "slow", "quick"]:
            cluster.put_rules(peer, RULES)
        cluster.write("slow", add={"n": [[i] for i in range(2000)]})
        wrong = 0
        for first, deadline in [("endless@slow(X)", 4000), ("huge@slow(X), X < 0", 30_000)]:
            answer = cluster.query("a", f"r(X) :- {first}. r(X) :- one@quick(X). ?- r(X).", deadline_ms=deadline)
            named = [(m["peer"], m["reason"]) for m in answer.missing]
            print(f"{first}, and one@quick(X): {answer.status}, rows {answer.rows}, missing {named}")
            if answer.status != "incomplete":
                print("could not set the case up")
                return 2
            wrong += [peer for peer, _ in named] != ["slow"]
        print(f"BUG: {wrong} of 2 verdicts blame quick, and not slow" if wrong else "ok")
        return 1 if wrong else 0


sys.exit(main())
