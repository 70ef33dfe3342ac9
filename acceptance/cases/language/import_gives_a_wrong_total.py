#!/usr/bin/env python3
"""`peerlog import` silently keeps the last of two different bills for one number in one document, so `quantities` is wrong.

The frame has two wings, one with 10 rivets and one with 12. Between two files that is refused (docs/command-line.md). Within one
it should be refused too, or add up to 22. The total is 24, and nothing is said.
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
    cluster.write("forge", made("rivet") | {"raw": [["rivet"]]})

    def wing(rivets):
        rivet = {"type": "device", "name": "rivet", "supplier": {"name": "forge"},
                 "properties": [{"name": "cdx:device:quantity", "value": str(rivets)}]}
        return {"type": "device", "name": "wing", "components": [rivet]}

    file = cluster.folder / "frame.json"
    file.write_text(json.dumps({"bomFormat": "CycloneDX", "specVersion": "1.5", "version": 1,
                                "metadata": {"component": {"type": "device", "name": "frame"}}, "components": [wing(10), wing(12)]}))
    said = cluster.command("import", "--cluster", cluster.folder, "--at", "acme", file)
    if said.returncode == 2 and "wing" in said.stderr:
        return []
    assert said.returncode == 0, said
    rows, _ = form(cluster, "acme", "quantities", part="frame")
    return [f"{row['Quantity']} rivets, not 22; import said {said.stdout + said.stderr!r}" for row in rows if row["Part"] == "rivet" and row["Quantity"] != 22]


if __name__ == "__main__":
    try:
        with running(["acme", "forge"], 2) as started:
            wrong = case(started)
    except Exception as error:
        print("could not set the case up:", repr(error))
        sys.exit(2)
    print("BUG: " + "\n     ".join(wrong) if wrong else "ok")
    sys.exit(1 if wrong else 0)
