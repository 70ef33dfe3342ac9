#!/usr/bin/env python3
"""A needed member with both copies dead is not named, and not waited for, once its caller's node has met 1,000 other failures.

A bill names 1,200 suppliers that are not members, and after them one member, whose two nodes are killed. The verdict should name that member
as unreachable when the deadline passes; MissingPeers says "however much is reported, each member of the directory is named".
But the site's Outbox drops every failure after its first 1,000, so the verdict comes at once and lists only the unknown names.
"""
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import running


def main():
    with running(["a", "x", "smelt", "y"], 4, "-Xmx256m") as cluster:  # smelt on n2 and n3
        rules = cluster.command("rules", "standard").stdout
        for peer in ["a", "smelt"]:
            cluster.put_rules(peer, rules)
        for root, strangers in [("FEW", 900), ("MANY", 1200)]:
            cluster.write("a", add={"bom": [[root, f"P{i:04}", f"Shop {i}", 1] for i in range(strangers)] + [[root, "Z99999", "smelt", 1]]})
        cluster.signal("n2")
        cluster.signal("n3")
        time.sleep(1)
        named = {}
        for root in ["FEW", "MANY"]:
            answer = cluster.query("a", f'?- source("{root}", P, M).', deadline_ms=4000)
            named[root] = [m["reason"] for m in answer.missing if m["peer"] == "smelt"]
            print(f"{root}: {answer.status} after {answer.seconds:.1f} s, {len(answer.missing)} entries in missing, smelt: {named[root]}")
        if named["FEW"] != ["unreachable"]:
            print("could not set the case up")
            return 2
        print("ok" if named["MANY"] == ["unreachable"] else "BUG: the dead member is in no entry of the verdict")
        return 0 if named["MANY"] == ["unreachable"] else 1


sys.exit(main())
