#!/usr/bin/env python3
"""`quantities` gives wrong totals in a complete answer, with exit code 0 (docs/promises.md: "Total quantities are exact").

1. A supplier has not loaded its bill, and does not list the part as raw. `upstream` calls that part's contents unknown, but `quantities`
   takes it for raw material: 20 rivets where there are 520. It should give no total, or say that a bill is lacking.
2. Each line's product is rounded to 18 places before it is multiplied again. The exact total, 0.0000004, has 7 places. The form gives 0.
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
    wrong = []
    cluster.write("acme", made("wing") | {"bom": [["wing", "spar", "forge", 1], ["wing", "rivet", "forge", 20]]})
    cluster.write("forge", made("spar"))
    cluster.write("forge", made("rivet") | {"raw": [["rivet"]]})
    rows, verdict = form(cluster, "acme", "quantities", part="wing")
    said = cluster.command("query", "--cluster", cluster.folder, "--at", "acme", "--form", "quantities", "wing")
    if verdict["status"] == "complete" and said.returncode == 0 and all(isinstance(row["Quantity"], int) for row in rows):
        wrong.append(f"the spar has no bill and is not raw, yet the totals are {[tuple(row.values()) for row in rows]}, with exit code 0")
    cluster.write("forge", {"bom": [["spar", "rivet", "forge", 500]]})
    assert {"Part": "rivet", "Maker": "forge", "Quantity": 520} in form(cluster, "acme", "quantities", part="wing")[0]

    cluster.write("acme", {"raw": [["d"]], "bom": [
        ["k", "a", "acme", "0.000001"], ["a", "b", "acme", "0.000001"], ["b", "c", "acme", "0.0000004"], ["c", "d", "acme", 10**12]]})
    rows, _ = form(cluster, "acme", "quantities", part="k")
    wrong += [f"0.000001 * 0.000001 * 0.0000004 * 10^12 is given as {row['Quantity']}"
              for row in rows if row["Part"] == "d" and not isinstance(row["Quantity"], str) and row["Quantity"] != 4e-7]
    return wrong


if __name__ == "__main__":
    try:
        with running(["acme", "forge"], 2) as started:
            wrong = case(started)
    except Exception as error:
        print("could not set the case up:", repr(error))
        sys.exit(2)
    print("BUG: " + "\n     ".join(wrong) if wrong else "ok")
    sys.exit(1 if wrong else 0)
