#!/usr/bin/env python3
"""`expiring` lists the parts that will cease to be certified within so many days, but misses one that its maker's own rules recall next week."""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import running

RECALL = 'status(P, recalled) :- part(P), today >= 2027-01-10.\n'


def parts_listed(cluster, form, today, **parameters):
    request = {"form": form, "parameters": parameters, "today": today}
    with cluster.request("acme", "POST", "/query", json.dumps(request).encode(), token="auditor") as response:
        lines = [json.loads(line) for line in response if line.strip()]
    assert lines[-1]["status"] == "complete", lines[-1]
    return {row[0]: row for line in lines for row in line.get("rows", [])}


def main():
    with running(["acme", "forge"], 2) as cluster:
        rules = cluster.command("rules", "standard").stdout
        cluster.put_rules("acme", rules)
        cluster.put_rules("forge", rules + RECALL)
        for peer, part in ("acme", "wing"), ("forge", "spar"):
            cluster.write(peer, {"part": [[part]], "certificate": [[part, "AS9100", "2030-01-01"]]})
        cluster.write("acme", {"bom": [["wing", "spar", "forge", 1]]})
        cluster.write("forge", {"raw": [["spar"]]})
        later = parts_listed(cluster, "upstream", "2027-01-11", part="wing")["spar"][2]
        assert later != "certified", "the recall has no effect"
        is_listed = "spar" in parts_listed(cluster, "expiring", "2027-01-04", part="wing", days=90)
    print("ok" if is_listed else f"BUG: `expiring` for 90 days leaves out a part of which `upstream` says, a week later: {later}")
    return int(not is_listed)


sys.exit(main())
