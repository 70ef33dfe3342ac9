"""Both of a supplier's nodes are paused, and an idle node is asked thirty tiny queries that need it, with deadlines of 2 s.

Each should name the supplier as unreachable. Instead they pass for a crowd, and get 429.
The control asks five.
"""

import signal
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from cluster import running
from common import outcome

QUERIES = 5 if "--control" in sys.argv else 30
QUERY = "?- part@forge(Part)."

with running(["buyer", "second", "forge", "fourth"], 4, "-Xmx256m") as cluster:
    for peer in ("buyer", "forge"):
        cluster.put_rules(peer, ".decl part(id: text).\n.export part.\n")
        cluster.write(peer, add={"part": [["spar"]]})
    if Counter(outcome(cluster, "buyer", QUERY) for _ in range(100))["complete"] < 90:
        print("the query does not complete even with no fault")
        sys.exit(2)

    nodes = [cluster.peers["forge"][copy] for copy in ("primary", "replica")]
    for node in nodes:
        cluster.signal(node, signal.SIGSTOP)
    try:
        with ThreadPoolExecutor(QUERIES) as pool:
            got = Counter(pool.map(lambda _: outcome(cluster, "buyer", QUERY, deadline_ms=2000), range(QUERIES)))
    finally:
        for node in nodes:
            cluster.signal(node, signal.SIGCONT)

print(f"expected {QUERIES} times incomplete forge:unreachable\ngot      {dict(got)}")
sys.exit(0 if got == {"incomplete forge:unreachable": QUERIES} else 1)
