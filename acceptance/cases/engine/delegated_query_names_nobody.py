#!/usr/bin/env python3
"""A query that a busy copy has passed to its partner ends without naming a dead peer that it needs, and blames its own origin.

The query needs c, whose two nodes are dead, and a long computation at b. Asked at an idle node, its verdict names c as `unreachable` and b as `deadline`.
Asked while the same node is busy, so that the partner coordinates it, it should say the same. Instead its only entry is the origin's own `deadline`:
the partner tells the first copy of missing peers only when the query stands still or ends.
"""
import re
import sys
import threading
import time
import urllib.request
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import Refused, running

RULES = """
.decl n(x: int).
.export r, one.
one(1).
r(0).
r(X) :- one@c(X).
r(A) :- n(A), n(B), n(C), A + B + C < 0.
"""


def delegated(cluster):
    text = urllib.request.urlopen(cluster.nodes["n1"]["url"] + "/metrics", timeout=10).read().decode()
    return float(re.search(r"^peerlog_query_delegated_total\S* (\S+)", text, re.M)[1])


def main():
    # One core for each node, so that it has one worker. a is on n0 and n1, b on n2 and n3, c on n4 and n5.
    with running(["a", "x", "b", "y", "c", "z"], 6, "-Xmx256m -XX:ActiveProcessorCount=1") as cluster:
        for peer in "abc":
            cluster.put_rules(peer, RULES)
        for peer in "ab":
            cluster.write(peer, add={"n": [[i] for i in range(2000)]})
        cluster.signal("n4")
        cluster.signal("n5")
        time.sleep(1)

        def ask():
            before = delegated(cluster)
            answer = cluster.query("a", "?- r@b(X).", deadline_ms=8000)
            named = sorted((m["peer"], m["reason"]) for m in answer.missing)
            passed = delegated(cluster) > before
            print(f"passed to the partner: {passed}; {answer.status} after {answer.seconds:.1f} s, rows {answer.rows}, missing {named}")
            return passed, named

        if ask() != (False, [("b", "deadline"), ("c", "unreachable")]):
            print("could not set the case up")
            return 2
        for _ in range(4):
            busy = threading.Thread(target=cluster.query, args=("a", "?- n(A), n(B), n(C), A + B + C < 0.", 13_000), kwargs={"token": "owner"})
            busy.start()
            time.sleep(3)
            try:
                passed, named = ask()
            except Refused as e:
                print("refused:", e.status)
                passed = False
            busy.join()
            if passed:
                print("ok" if ("c", "unreachable") in named else "BUG: c is dead and was called, and the verdict does not name it")
                return 0 if ("c", "unreachable") in named else 1
        print("could not set the case up: the query was never passed on")
        return 2


sys.exit(main())
