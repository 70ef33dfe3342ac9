#!/usr/bin/env python3
"""One query by a supplier stops both nodes of a customer that runs only the standard rules. The supplier uses nothing but its own rules, facts and token.

200 of the customer's assemblies contain the supplier's bolt. The supplier asks whether they contain some part, so the customer's node keeps a CallGraph
with 200 seeds. Below the bolt, the supplier's rules lead through 700 by 700 calls to one late answer. The query should end, with `limit` if need be, and all nodes should live.
Instead the CallGraph queues an entry for each pair of a seed and an edge, charged to no account, and the node ends with an OutOfMemoryError.
The query then fails over to the customer's other copy, and stops that too.
"""
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import Refused, alive, running

HEAP = sys.argv[1] if len(sys.argv) > 1 else "-Xmx512m"
ASSEMBLIES, WIDTH = int((sys.argv[2:] or [200])[0]), 700
SUPPLIER = """
.decl theirs(id: text). .decl wanted(id: text). .decl n(x: int).
.export source.
source("BOLT", P, M) :- n(X), upper(X, P, M).
upper(X, "p", self) :- n(X).
upper(X, P, M) :- n(X), n(Y), lower_tier(Y, P, M).
lower_tier(Y, P, M) :- n(Y), last(0, P, M).
last(0, P, M) :- n(A), A < 40, n(B), n(C), A + B + C = 39 + 2 * %d, late(P, M).
last(1, P, M) :- last(0, P, M).
late("q", self).
""".replace("upper", "upper_tier") % (WIDTH - 1)


def main():
    with running(["supplier", "x", "customer", "y"], 4, HEAP) as cluster:  # the customer on n2 and n3
        cluster.put_rules("customer", cluster.command("rules", "standard").stdout)
        cluster.write("customer", add={"bom": [[f"A{i}", "BOLT", "supplier", 1] for i in range(ASSEMBLIES)]})
        cluster.put_rules("supplier", SUPPLIER)
        cluster.write("supplier", add={"theirs": [[f"A{i}"] for i in range(ASSEMBLIES)], "wanted": [["q"]], "n": [[i] for i in range(WIDTH)]})
        pids = {node: cluster.pid(node) for node in cluster.nodes}
        try:
            answer = cluster.query("supplier", "?- theirs(A), wanted(P), source@customer(A, P, M).", deadline_ms=45_000, token="owner")
            print(f"{answer.status} after {answer.seconds:.1f} s, {len(answer.rows)} rows, missing {[(m['peer'], m['reason']) for m in answer.missing]}")
        except (Refused, OSError) as e:
            print(repr(e))
        time.sleep(2)
        dead = [node for node, pid in pids.items() if not alive(pid)]
        for node in dead:
            print(node + ":", (cluster.node_folder(node) / "node.log").read_text().splitlines()[-1])
        print(f"BUG: the supplier's query stopped {dead}; the customer's copies are on n2 and n3" if dead else "ok: all nodes live")
        return 1 if dead else 0


sys.exit(main())
