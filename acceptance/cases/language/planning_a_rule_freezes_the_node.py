#!/usr/bin/env python3
"""Planning one legal rule holds a node's workers for many seconds, so other members' trivial queries miss their deadlines.

docs/promises.md: "A query that is too big in itself ends with `limit` or `deadline`, and harms no other", and "No token's requests,
however large, stop a node or fail another client". journal/budgets.md bounds a plan at "about 0.2 s". Here mallory's owner installs
a rule within all the documented limits, and asks it with a deadline of 1 s. It asks its replica, which is on the node of acme's primary.
"""
import json
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import Refused, running  # noqa: E402


def ask(cluster, peer, text, deadline_ms):
    try:
        answer = cluster.query(peer, text, deadline_ms, copy="replica" if peer == "mallory" else "primary")
        return answer.status if answer.status == "complete" else str([each["reason"] for each in answer.missing])
    except Refused as refusal:
        return str(refusal.status)


def case(cluster):
    cluster.put_rules("acme", ".decl part(id: text).\n.export part.")
    cluster.write("acme", {"part": [["wing"]]})
    for _ in range(50):
        assert ask(cluster, "acme", "?- part(P).", 10_000) == "complete"
    # Each call makes the planner order the rest of the body again, and operators cost it no fuel.
    body = [f"next@acme(X{i}, X{i + 1})" for i in range(9)] + ["0+" * 190 + f"X9 != {i}" for i in range(240)]
    cluster.put_rules("mallory", f".export p.\np(X0, X1, X9) :- {', '.join(body)}.")
    calls = ["A, B, C", "_, B, C", "A, _, C", "A, B, _", "_, _, C", "_, B, _"]  # A query's id picks its worker.
    with ThreadPoolExecutor(len(calls)) as pool:
        list(pool.map(lambda call: ask(cluster, "mallory", f"?- p({call}).", 1000), calls))
    ended, failed, last = time.monotonic(), [], 0
    while time.monotonic() - ended < max(8, min(last + 3, 40)):  # All of mallory's queries are over by now.
        if (outcome := ask(cluster, "acme", "?- part(P).", 2000)) != "complete":
            failed.append(outcome)
            last = time.monotonic() - ended
        time.sleep(0.1)
    return [f"for {last:.0f} s (watched for 40) after mallory's last verdict, `?- part(P).` at acme failed: {dict(Counter(failed))}"] if last > 3 else []


if __name__ == "__main__":
    try:
        with running(["mallory", "acme"], 2, "-XX:ActiveProcessorCount=2") as started:
            wrong = case(started)
    except Exception as error:
        print("could not set the case up:", repr(error))
        sys.exit(2)
    print("BUG: " + "\n     ".join(wrong) if wrong else "ok")
    sys.exit(1 if wrong else 0)
