#!/usr/bin/env python3
"""The upstream form has no row at all for a part that it has reached, if that part's maker is `version_gone`.

K (at a) has P1 from b, which has P2 from c. With c dead, or with c's relations private, P2 is a finding: "no evidence from its maker".
With as_of naming a version of c that can't be read, it should be one too. Instead c drops the row that b offered it, and the audit shows only passes.
"""
import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import running


def audit(cluster, **more):
    request = {"form": "upstream", "parameters": {"part": "K"}} | more
    with cluster.request("a", "POST", "/query", json.dumps(request).encode(), token="auditor") as response:
        lines = [json.loads(line) for line in response]
    rows = sorted(row[:3] for line in lines for row in line.get("rows", []))
    print(f"  {lines[-1]['status']}, missing {sorted({(m['peer'], m['reason']) for m in lines[-1]['missing']})}, rows {rows}")
    return [row[0] for row in rows]


def main():
    with running(["a", "b", "c"], 3, "-Xmx256m") as cluster:
        rules = cluster.command("rules", "standard").stdout
        for peer, part, lines in [("a", "K", [["K", "P1", "b", 1]]), ("b", "P1", [["P1", "P2", "c", 1]]), ("c", "P2", [])]:
            cluster.put_rules(peer, rules)
            cluster.write(peer, add={"part": [[part]], "bom": lines, "certificate": [[part, "AS9100", "2099-01-01"]] if lines else []})
        print("as it is:")
        whole = audit(cluster)
        print("c at a version that can't be read:")
        gone = audit(cluster, as_of={"c": 99})
        cluster.put_rules("c", "\n".join(line for line in rules.splitlines() if not line.startswith(".export")))
        print("c exports nothing:")
        denied = audit(cluster)
        if whole != ["K", "P1", "P2"] or denied != whole:
            print("could not set the case up")
            return 2
        print("ok" if gone == whole else "BUG: P2 was reached, and has no row")
        return 0 if gone == whole else 1


sys.exit(main())
