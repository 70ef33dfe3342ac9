#!/usr/bin/env python3
"""An incomplete audit shows a recalled part as `certified`.

The maker is honest. It adds one rule to the standard ones, which gives the status `recalled` to what a regulator lists
(docs/standard-rules.md: "If they give `certified` as well, the other one counts"). While the regulator can't be read, the part
should be a finding, or have no row: only *findings* may differ from the complete answer (interface.md section 5). It is `certified`.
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
    cluster.put_rules("forge", rules + "status(P, recalled) :- recall@regulator(P).\n")
    cluster.put_rules("regulator", ".decl recall(part: text).\n.export recall.")
    cluster.write("regulator", {"recall": [["spar"]]})
    cluster.write("acme", made("wing") | {"bom": [["wing", "spar", "forge", 1]]})
    cluster.write("forge", made("spar") | {"raw": [["spar"]]})
    rows, verdict = form(cluster, "acme", "upstream", part="wing")
    whole = {row["Part"]: row["Status"] for row in rows}
    assert verdict["status"] == "complete" and whole["spar"] != "certified", (rows, verdict)

    cluster.put_rules("regulator", ".decl recall(part: text).")  # The same facts, no longer exported.
    rows, verdict = form(cluster, "acme", "upstream", part="wing")
    assert verdict["status"] == "incomplete", verdict
    return [f"the complete audit says of the spar `{whole['spar']}`, but the incomplete one says `certified`"
            for row in rows if row["Part"] == "spar" and row["Status"] == "certified"]


if __name__ == "__main__":
    try:
        with running(["acme", "forge", "regulator"], 2) as started:
            wrong = case(started)
    except Exception as error:
        print("could not set the case up:", repr(error))
        sys.exit(2)
    print("BUG: " + "\n     ".join(wrong) if wrong else "ok")
    sys.exit(1 if wrong else 0)
