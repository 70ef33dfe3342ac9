#!/usr/bin/env python3
"""A part passes although nobody says what it is made of. Everyone runs the standard rules.

Two resellers each say that they get the bolt from the other, and neither lists it as raw. No raw material is ever reached, so what
is inside is unknown, and "anything unknown" should be a finding (interface.md section 5). The audit is complete with no findings.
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
    standard_rules(cluster)
    cluster.write("acme", made("wing") | {"bom": [["wing", "bolt", "north", 1]]})
    cluster.write("north", made("bolt") | {"bom": [["bolt", "bolt", "south", 1]]})
    cluster.write("south", made("bolt") | {"bom": [["bolt", "bolt", "north", 1]]})
    rows, verdict = form(cluster, "acme", "upstream", part="wing")
    assert len(rows) == 3 and verdict["status"] == "complete", (rows, verdict)
    if all(row["Status"] == "certified" for row in rows):
        return [f"no findings, and no row is raw: {sorted((row['Part'], row['Maker'], row['Basis']) for row in rows)}"]
    return []


if __name__ == "__main__":
    try:
        with running(["acme", "north", "south"], 2) as started:
            wrong = case(started)
    except Exception as error:
        print("could not set the case up:", repr(error))
        sys.exit(2)
    print("BUG: " + "\n     ".join(wrong) if wrong else "ok")
    sys.exit(1 if wrong else 0)
