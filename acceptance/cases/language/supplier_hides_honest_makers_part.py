#!/usr/bin/env python3
"""A middle supplier's `source` rule hides an expired part in an honest, deeper maker's bill, and the audit passes.

acme's wing has gearco's gearbox, which has pumpco's pump, whose seal has expired. gearco only drops the recursive rule of `source`.
The audit reaches the pump and asks honest pumpco about it, which says that the pump has a bill. So the seal should have a row, or
something should be a finding. The audit is complete and every row is `certified`, the pump's with the basis `bill`.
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
    cluster.write("pumpco", made("pump") | {"bom": [["pump", "seal", "pumpco", 1]]})
    cluster.write("pumpco", made("seal", "2020-01-01") | {"raw": [["seal"]]})
    rows, _ = form(cluster, "acme", "upstream", part="wing")
    assert [row["Part"] for row in rows if row["Status"] != "certified"] == ["seal"], rows

    shallow = "\n".join(line for line in rules.splitlines() if not (line.startswith("source(") and "source@" in line))
    assert shallow != rules.rstrip("\n")
    cluster.put_rules("gearco", shallow)
    wrong = []
    rows, verdict = form(cluster, "acme", "upstream", part="wing")
    if verdict["status"] == "complete" and all(row["Status"] == "certified" for row in rows):
        wrong.append(f"upstream is complete with no findings: {sorted((row['Part'], row['Maker'], row['Basis']) for row in rows)}")
    rows, verdict = form(cluster, "acme", "expiring", part="wing", days=90)
    if verdict["status"] == "complete" and not rows:
        wrong.append("expiring is complete and empty")
    return wrong


if __name__ == "__main__":
    try:
        with running(["acme", "gearco", "pumpco"], 2) as started:
            wrong = case(started)
    except Exception as error:
        print("could not set the case up:", repr(error))
        sys.exit(2)
    print("BUG: " + "\n     ".join(wrong) if wrong else "ok")
    sys.exit(1 if wrong else 0)
