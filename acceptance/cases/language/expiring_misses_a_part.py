#!/usr/bin/env python3
"""`expiring` says that all is well for 90 days, and `upstream` fails the part 7 days later. Everyone is honest.

The maker's AS9100 certificate ends on 10 January. It also has an ISO9001 one until 2030, which the auditor accepts and the maker does
not. The form should list "sources that are not certified or will cease to be within so many days". Its answer is complete and empty.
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
    cluster.put_rules("acme", rules + 'accepted("ISO9001").\n')
    cluster.write("acme", made("wing") | {"bom": [["wing", "spar", "forge", 1]]})
    cluster.write("forge", made("spar", "2027-01-10") | {"raw": [["spar"]]})
    cluster.write("forge", {"certificate": [["spar", "ISO9001", "2030-01-01"]]})
    later, _ = form(cluster, "acme", "upstream", today="2027-01-11", part="wing")
    findings = [(row["Part"], row["Status"]) for row in later if row["Status"] != "certified"]
    rows, verdict = form(cluster, "acme", "expiring", today="2027-01-04", part="wing", days=90)
    assert verdict["status"] == "complete", verdict
    if findings and not any(row["Part"] == "spar" for row in rows):
        said = cluster.command("query", "--cluster", cluster.folder, "--at", "acme", "--today", "2027-01-04", "--form", "expiring", "wing", "90")
        return [f"on 2027-01-04, for 90 days: {said.stderr.splitlines()[-1]!r}; on 2027-01-11 upstream finds {findings}"]
    return []


if __name__ == "__main__":
    try:
        with running(["acme", "forge"], 2) as started:
            wrong = case(started)
    except Exception as error:
        print("could not set the case up:", repr(error))
        sys.exit(2)
    print("BUG: " + "\n     ".join(wrong) if wrong else "ok")
    sys.exit(1 if wrong else 0)
