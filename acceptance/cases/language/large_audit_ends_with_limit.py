#!/usr/bin/env python3
"""An audit of 400,000 parts must be complete in a heap of 512 MiB, and not end with `limit`."""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import running

KITS, PARTS_IN_A_KIT = 400, 1000


def certified(parts):
    return {"part": [[part] for part in parts], "certificate": [[part, "AS9100", "2099-01-01"] for part in parts]}


def main():
    with running(["acme", "forge"], 4, "-Xmx512m") as cluster:
        rules = cluster.command("rules", "standard").stdout
        for peer in cluster.peers:
            cluster.put_rules(peer, rules)
        cluster.write("acme", certified(["wing"]) | {"bom": [["wing", f"K{kit}", "forge", 1] for kit in range(KITS)]})
        for kit in range(KITS):
            parts = [f"P{kit}-{number}" for number in range(PARTS_IN_A_KIT)]
            cluster.write("forge", certified([f"K{kit}", *parts])
                          | {"raw": [[part] for part in parts], "bom": [[f"K{kit}", part, "forge", 1] for part in parts]})
        request = {"form": "upstream", "parameters": {"part": "wing"}, "deadline_ms": 60_000}
        with cluster.request("acme", "POST", "/query", json.dumps(request).encode(), token="auditor", timeout=90) as response:
            lines = [json.loads(line) for line in response if line.strip()]
    rows, verdict = sum(len(line.get("rows", [])) for line in lines), lines[-1]
    is_whole = verdict["status"] == "complete" and rows == 1 + KITS * (1 + PARTS_IN_A_KIT)
    print("ok" if is_whole else f"BUG: {verdict['status']} with {rows} rows, {[each['reason'] for each in verdict['missing']]}")
    return int(not is_whole)


sys.exit(main())
