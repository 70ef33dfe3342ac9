#!/usr/bin/env python3
"""A row's `Standard` and `Expires` are not the certificate that its `Status` speaks of.

interface.md section 5 and docs/standard-rules.md: they are "the certificate that the status rests on. For one that is revoked,
`Expires` is the day before the revocation." The maker picks the status by one order, and the origin picks the certificate by another.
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
    cluster.write("acme", made("wing") | {"bom": [["wing", part, "forge", 1] for part in ("spar", "rib")]})
    cluster.write("forge", {
        "part": [["spar"], ["rib"]], "raw": [["spar"], ["rib"]], "revoked": [["spar", "AS9100", "2020-06-01"]],
        "certificate": [["spar", "AS9100", "2021-12-31", "2019-01-01"], ["spar", "AS9100", "2026-09-30", "2021-01-01"],
                        ["rib", "AS9100", "2026-09-30", "2021-01-01"], ["rib", "AS9100", "2030-01-01", "2027-03-01"]]})
    shown = {"revoked on 2020-06-01": "2020-05-31", "expired on 2026-09-30": "2026-09-30", "not valid before 2027-03-01": "2030-01-01"}
    rows, _ = form(cluster, "acme", "upstream", part="wing")
    return [f"{row['Part']}: `{row['Status']}`, beside a certificate that expires on {row['Expires']}"
            for row in rows if row["Status"] in shown and row["Expires"] != {"date": shown[row["Status"]]}]


if __name__ == "__main__":
    try:
        with running(["acme", "forge"], 2) as started:
            wrong = case(started)
    except Exception as error:
        print("could not set the case up:", repr(error))
        sys.exit(2)
    print("BUG: " + "\n     ".join(wrong) if wrong else "ok")
    sys.exit(1 if wrong else 0)
