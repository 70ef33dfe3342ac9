#!/usr/bin/env python3
"""An auditor's query of 1,006 characters holds a worker for about a second while it is planned, and other members' queries then fail.

A query that short is planned on the worker, since it "takes about a millisecond" (CheckedQuery). docs/promises.md: "No token's requests,
however large, stop a node or fail another client, who may however be slowed or get a 429"; interface.md: "Load is never a reason" for
`deadline`. Here one auditor of mallory keeps four such queries going, and acme's `?- part(P).` ends with `deadline`.
"""
import json
import sys
import string
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import Refused, running  # noqa: E402


def ask(cluster, peer, text, deadline_ms):
    began = time.monotonic()
    try:
        answer = cluster.query(peer, text, deadline_ms, copy="replica" if peer == "mallory" else "primary")
        outcome = "complete" if answer.status == "complete" else answer.missing[0]["reason"]
    except Refused as refusal:
        outcome = str(refusal.status)
    return outcome, time.monotonic() - began


def case(cluster):
    cluster.put_rules("acme", ".decl part(id: text).\n.export part.")
    cluster.write("acme", {"part": [["wing"]]})
    warm_until = time.monotonic() + 65  # A node is wary for its first minute of queries.
    while time.monotonic() < warm_until:
        ask(cluster, "acme", "?- part(P).", 500)
        time.sleep(0.02)
    assert all(ask(cluster, "acme", "?- part(P).", 300)[0] == "complete" for _ in range(50))
    names = [a + b for b in ("", "a") for a in string.ascii_uppercase]
    text = "?-" + "".join(f"r@b({names[i]},{names[i + 1]})," for i in range(50)) + "0+" * 250 + names[50] + ">1."
    alone = min(ask(cluster, "mallory", text, 10_000)[1] for _ in range(5))
    end, outcomes = time.monotonic() + 30, Counter()

    def attack():
        while time.monotonic() < end:
            ask(cluster, "mallory", text, 10_000)
            time.sleep(0.05)

    with ThreadPoolExecutor(4) as pool:
        for _ in range(4):
            pool.submit(attack)
        while time.monotonic() < end:
            outcomes[ask(cluster, "acme", "?- part(P).", 300)[0]] += 1
            time.sleep(0.05)
    print(f"{len(text)} characters take {alone:.2f} s at best; beside them, acme's queries: {dict(outcomes)}")
    return [f"{outcomes['deadline']} of acme's {outcomes.total()} trivial queries ended with `deadline`"] if outcomes["deadline"] > 1 else []


if __name__ == "__main__":
    try:
        with running(["mallory", "acme"], 2, "-XX:ActiveProcessorCount=2") as started:
            wrong = case(started)
    except Exception as error:
        print("could not set the case up:", repr(error))
        sys.exit(2)
    print("BUG: " + "\n     ".join(wrong) if wrong else "ok")
    sys.exit(1 if wrong else 0)
