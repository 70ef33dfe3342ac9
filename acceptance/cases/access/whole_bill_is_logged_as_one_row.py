"""B894: a whole bill that leaves through `form__bill` is logged as one row.

The control reads it through `component`.
"""

import json
import time

from _access import CONTROL, conclude, disclosures, must, small, standard_rules

PARTS = [f"X-{i:03}" for i in range(200)]

with small(["maker", "rival"]) as cluster:
    cluster.put_rules("maker", standard_rules())
    cluster.write(
        "maker",
        {"part": [["B-1"]], "outside": [["Hidden Ltd"]], "bom": [["B-1", part, "Hidden Ltd", 2] for part in PARTS]},
    )
    query = '?- component@maker("B-1", P, M, Q, S).' if CONTROL else '?- form__bill@maker("B-1", K, A, B, C, D, E, F).'
    text = json.dumps(must(cluster, "rival", "POST", "/query", {"query": query}, token="auditor"))
    left = sum(part in text for part in PARTS)
    time.sleep(4)
    logged = [(entry["relation"], entry["tuples"]) for entry in disclosures(cluster, "maker") if "relation" in entry]
    conclude(
        "the log counts as many rows of `component` as left",
        f"{left} lines left; the log has {logged}",
        sum(tuples for relation, tuples in logged if relation == "component") >= left,
    )
