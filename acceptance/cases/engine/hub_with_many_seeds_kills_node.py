#!/usr/bin/env python3
"""One auditor's query over a hub stops the node at which it is asked, with an OutOfMemoryError.

10,000 assemblies use one kit of 10,000 parts, which are all made of one material with a long chain below it. The query asks for each assembly's countries of origin,
which is 20,000 rows. It should end with those rows, or with `limit`, and the node should live.
Instead the origin's CallGraph queues one entry for each pair of a seed and a new child, 100 million in all, and charges no account for them.
"""
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import Refused, alive, running

N, TIERS = 10_000, 60
HEAP = sys.argv[1] if len(sys.argv) > 1 else "-Xmx512m"
RULES = """
.decl product(id: text).
.decl bom(assembly: text, part: text, supplier: text).
.decl made_in(part: text, country: text).
.export product, origin.
origin(P, C) :- made_in(P, C).
origin(P, C) :- bom(P, X, S), origin@S(X, C).
"""


def main():
    with running(["a", "x", "b", "y", "c", "z"], 6, HEAP) as cluster:
        for peer in cluster.peers:
            cluster.put_rules(peer, RULES)
        cluster.write("a", add={"product": [[f"A{i}"] for i in range(N)], "bom": [[f"A{i}", "HUB", "b"] for i in range(N)]})
        cluster.write("b", add={"made_in": [["HUB", "DE"]],
                                "bom": [["HUB", f"K{i}", "c"] for i in range(N)] + [[f"T{i}", f"T{i + 1}", "c"] for i in range(1, TIERS, 2)]})
        cluster.write("c", add={"made_in": [[f"T{TIERS}", "US"]],
                                "bom": [[f"K{i}", "T0", "c"] for i in range(N)] + [[f"T{i}", f"T{i + 1}", "b"] for i in range(0, TIERS, 2)]})
        pid = cluster.pid("n0")
        for attempt in range(1, 6):
            try:
                answer = cluster.query("a", "?- product(P), origin(P, C).", deadline_ms=20_000)
                outcome = f"{answer.status}, {len(answer.rows)} rows, {[m['reason'] for m in answer.missing]}, {answer.seconds:.1f} s"
            except (Refused, OSError) as e:
                outcome = repr(e)
            time.sleep(2)
            print(f"asking {attempt}: {outcome}")
            if not alive(pid):
                log = (cluster.node_folder("n0") / "node.log").read_text().splitlines()
                print("\n".join([line for line in log if "OutOfMemory" in line or "CallGraph" in line][:4]))
                print("BUG: the query stopped the node at which it was asked")
                return 1
        print("ok: the node lives")
        return 0


sys.exit(main())
