"""A query about one watched part asks every part's laboratory, and fails on one that it does not need.

The part comes from a stored list. The control gives the same part as a constant, with the same peer down.
"""

import signal
import sys

from cluster import running
from common import stop

RULES = """
.decl bom(assembly: text, part: text, supplier: text).
.decl tested_at(part: text, lab: text).
.decl watched(part: text).
.export failed_in, watched.
failed_in(Assembly, Part) :- bom(Assembly, Part, _), tested_at(Part, Lab), failed@Lab(Part).
failed_in(Assembly, Part) :- bom(Assembly, Child, Supplier), failed_in@Supplier(Child, Part).
"""
QUERY = ('?- Part = "bolt", ' if "--control" in sys.argv else "?- watched(Part), ") + 'failed_in("wing", Part).'
OTHERS = [f"rib-{number}" for number in range(500)]

# Peer i has its copies on nodes i and i + 1, so only `far` needs n2 and n3.
with running(["maker", "spare1", "far", "spare2", "lab"], 4, "-Xmx400m") as cluster:
    cluster.put_rules("maker", RULES)
    cluster.write(
        "maker",
        add={
            "bom": [["wing", part, "maker"] for part in ["bolt"] + OTHERS],
            "tested_at": [["bolt", "lab"]] + [[part, "far"] for part in OTHERS],
            "watched": [["bolt"]],
        },
    )
    for lab in ("lab", "far"):
        cluster.put_rules(lab, ".decl failed(part: text).\n.export failed.\n")
    cluster.write("lab", add={"failed": [["bolt"]]})

    healthy = cluster.query("maker", QUERY)
    if (healthy.status, healthy.rows) != ("complete", [("bolt",)]):
        print("could not set the case up:", healthy)
        sys.exit(2)
    print(f"{QUERY}\nall peers up: expected only maker and lab to take part, and 2 tuples")
    print(f"  got {sorted(healthy.versions)}, and {healthy.stats['tuples_shipped']} tuples")

    for copy in ("primary", "replica"):
        stop(cluster, cluster.peers["far"][copy], signal.SIGKILL)
    answer = cluster.query("maker", QUERY, deadline_ms=5000)
    print("`far` down: expected complete, [('bolt',)]")
    print(f"  got {answer.status}, {answer.rows}, after {answer.seconds:.1f} s, missing {answer.missing}")
sys.exit(0 if "far" not in healthy.versions and (answer.status, answer.rows) == ("complete", [("bolt",)]) else 1)
