#!/usr/bin/env python3
"""A maker's rules remove its part's row from the `upstream` form, though only honest members lead to it.

interface.md section 5: one row "for each part and maker that `source` reaches, whatever that maker's rules are", and "a reached part for
which no evidence came becomes a finding at the verdict". docs/standard-rules.md: "A supplier's rules can't remove the row of a part ...
that is reached through honest members alone." pumpco adds a legal rule for `evidence` that is too costly to plan. The verdict is
incomplete, but the pump has no row and there is no finding.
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
    cluster.write("pumpco", made("pump", "2020-01-01") | {"raw": [["pump"]]})
    assert len(form(cluster, "acme", "upstream", part="wing")[0]) == 3
    wide = "wide(" + ", ".join(["P"] * 40) + ")"
    cluster.put_rules("pumpco", rules + f"{wide} :- part(P).\nevidence(P, 1, 1, 1, 1, 1, 1) :- {', '.join([wide] * 250)}.\n")
    rows, verdict = form(cluster, "acme", "upstream", part="wing")
    if not any(row["Part"] == "pump" for row in rows):
        return [f"the rows are {[(row['Part'], row['Status']) for row in rows]}; missing is {verdict['missing']}"]
    return []


if __name__ == "__main__":
    try:
        with running(["acme", "gearco", "pumpco"], 3) as started:
            wrong = case(started)
    except Exception as error:
        print("could not set the case up:", repr(error))
        sys.exit(2)
    print("BUG: " + "\n     ".join(wrong) if wrong else "ok")
    sys.exit(1 if wrong else 0)
