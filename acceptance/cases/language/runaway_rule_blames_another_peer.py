#!/usr/bin/env python3
"""When one maker's rules run away, `missing` names an honest peer on the same node, and not that maker.

interface.md: `missing` "names each peer that was called and could not answer", and "If a maker can't be read, the verdict is still
incomplete and names it." pumpco's `source` never ends. The verdict blames sealco, which answered at once.
"""
import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import Refused, running  # noqa: E402


def form(cluster, peer, name, today="2027-01-04", deadline_ms=10_000, **parameters):
    """A form's rows, as dictionaries, and its verdict."""
    request = {"form": name, "parameters": parameters, "today": today, "deadline_ms": deadline_ms}
    with cluster.request(peer, "POST", "/query", json.dumps(request).encode(), token="auditor") as response:
        lines = [json.loads(line) for line in response if line.strip()]
    return [dict(zip(lines[0]["columns"], row)) for line in lines for row in line.get("rows", [])], lines[-1]


def standard_rules(cluster):
    rules = cluster.command("rules", "standard").stdout
    for peer in cluster.peers:
        cluster.put_rules(peer, rules)
    return rules


def made(part, expires="2030-01-01"):
    return {"part": [[part]], "certificate": [[part, "AS9100", expires]]}


def case(cluster):
    rules = standard_rules(cluster)
    cluster.write("acme", made("wing") | {"bom": [["wing", "gearbox", "gearco", 1]]})
    cluster.write("gearco", made("gearbox") | {"bom": [["gearbox", "pump", "pumpco", 1]]})
    cluster.write("pumpco", made("pump") | {"bom": [["pump", "seal", "sealco", 1]]})
    cluster.write("sealco", made("seal") | {"raw": [["seal"]]})
    for _ in range(20):
        assert form(cluster, "acme", "upstream", part="wing")[1]["status"] == "complete"
    cluster.put_rules("pumpco", rules + "n(0). n(X) :- n(Y), X = Y + 1. source(A, 1, 1) :- n(X), X < 0.\n")
    verdicts = []
    for deadline_ms in (1500, 1500, 1500, 60_000):
        try:
            verdicts.append(form(cluster, "acme", "upstream", deadline_ms=deadline_ms, part="wing")[1])
        except Refused as refusal:
            assert refusal.status == 429, refusal
    assert verdicts and all(verdict["status"] == "incomplete" for verdict in verdicts), verdicts
    named = [[(each["peer"], each["reason"]) for each in verdict["missing"]] for verdict in verdicts]
    return [f"missing is {each}" for each in named if "pumpco" not in dict(each)]


if __name__ == "__main__":
    try:
        with running(["acme", "gearco", "pumpco", "sealco"], 2, "-Xmx512m") as started:
            wrong = case(started)
    except Exception as error:
        print("could not set the case up:", repr(error))
        sys.exit(2)
    print("BUG: " + "\n     ".join(wrong) if wrong else "ok")
    sys.exit(1 if wrong else 0)
