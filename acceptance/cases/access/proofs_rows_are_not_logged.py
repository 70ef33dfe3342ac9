"""B893: the rows that leave in a proof are not in the disclosure log.

The control reads the same row of `component` with a query.
"""

import json
import time

from _access import CONTROL, conclude, disclosures, must, small, standard_rules

with small(["maker", "rival"]) as cluster:
    cluster.put_rules("maker", standard_rules())
    cluster.write("maker", {"part": [["B-1"]], "outside": [["Hidden Ltd"]], "bom": [["B-1", "X-7", "Hidden Ltd", 8]]})
    if CONTROL:
        reply = must(
            cluster, "rival", "POST", "/query", {"query": '?- component@maker("B-1", P, M, Q, S).'}, token="auditor"
        )
    else:
        reply = must(
            cluster,
            "rival",
            "POST",
            "/why",
            {"query": '?- source@maker("B-1", P, M).', "row": ["X-7", "maker"]},
            token="auditor",
        )
    has_left = "Hidden Ltd" in json.dumps(reply)
    time.sleep(4)
    logged = [(entry["relation"], entry["tuples"]) for entry in disclosures(cluster, "maker") if "relation" in entry]
    conclude(
        "if a row of `component` leaves, with its quantity and supplier, the log has an entry for `component`",
        f"it left: {has_left}; the log has {logged}",
        not has_left or any(relation == "component" and tuples for relation, tuples in logged),
    )
