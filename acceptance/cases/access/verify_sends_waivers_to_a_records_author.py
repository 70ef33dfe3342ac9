"""B895: `peerlog verify` runs a stranger's unsigned query with the right to read `waived` and `catalogue`.

The record's author reads the result off its own disclosure log. In the control, it asks the query itself.
"""

import json
import time

from _access import CONTROL, conclude, disclosures, send, small, standard_rules, variables
from _records import record_of
from common import peerlog

MARKS = [f"{kind}_{i}" for kind in ("waived", "product") for i in range(10)]

with small(["acme", "rival"]) as cluster:
    cluster.put_rules("acme", standard_rules())
    cluster.write(
        "acme", {"product": [["JET-3"]], "waiver": [["R-7", "rival", "no other source", "quality", "2040-01-01"]]}
    )
    cluster.put_rules("rival", "".join(f".decl {mark}(n: text).\n.export {mark}.\n" for mark in MARKS))

    query = (
        "".join(
            f'hit(1) :- waived@acme(P, rival, _, _, _, _, _), P = "R-{i}", waived_{i}@rival(P).\n'
            f'hit(1) :- catalogue@acme(P, product), contains(P, "{i}"), product_{i}@rival(P).\n'
            for i in range(10)
        )
        + "?- hit(N)."
    )
    if CONTROL:
        send(cluster, "rival", "POST", "/query", {"query": query})
    else:
        file = cluster.folder.parent / "from-rival.json"
        file.write_text(json.dumps(record_of("acme", ["N"], [], {}, query=query)[0]))
        done = peerlog("verify", "--ca", cluster.folder / "ca.pem", file, must=False, env=variables(cluster, "acme"))
        print("verify:", done.returncode, done.stdout.splitlines()[:1])
    time.sleep(4)
    learnt = sorted({entry["relation"] for entry in disclosures(cluster, "rival") if entry.get("origin") == "acme"})
    conclude(
        "rival learns nothing of what acme exports only to itself",
        f"rival's log has calls of {learnt}",
        learnt in ([], sorted(MARKS)),
    )
