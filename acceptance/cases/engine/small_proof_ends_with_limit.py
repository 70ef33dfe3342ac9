"""`why` fails with 503 for a row whose proof is a few kilobytes, if a rule of the query leaves the part out of its head.

Under the standard rules, a product has 60 levels of 25 parts, and one part at the bottom has no certificate.
The control asks the same with the part as a hidden variable of the goal.
"""

import json
import sys
import time

from cluster import Refused, running
from common import peerlog

LEVELS, WIDTH = 60, 25
MAKERS = ["acme", "forge"]
BODY = 'source("K", {0}, Maker), not certified@Maker({0})'
QUERY = (
    f"?- {BODY.format('_Part')}."
    if "--control" in sys.argv
    else f"suspect(Maker) :- {BODY.format('Part')}.\n?- suspect(Maker)."
)

facts = {maker: {"part": [], "bom": [], "certificate": []} for maker in MAKERS}
facts["acme"]["bom"] += [["K", f"P-0-{place}", "acme", 1] for place in range(WIDTH)]
for level in range(LEVELS):
    own = facts[MAKERS[level % 2]]
    for place in range(WIDTH):
        part = f"P-{level}-{place}"
        own["part"].append([part])
        if (level, place) != (LEVELS - 1, 0):
            own["certificate"].append([part, "AS9100", "2999-01-01"])
        if level + 1 < LEVELS:
            own["bom"] += [
                [part, f"P-{level + 1}-{(3 * place + step) % WIDTH}", MAKERS[(level + 1) % 2], 1] for step in range(3)
            ]

with running(MAKERS, 2, "-Xmx512m") as cluster:
    standard = peerlog("rules", "standard").stdout
    for maker in MAKERS:
        cluster.put_rules(maker, standard)
        cluster.write(maker, add=facts[maker])
    answer = cluster.query("acme", QUERY)
    print(f"{QUERY}\n  {answer.status}, {answer.rows}, in {answer.seconds:.1f} s, over {LEVELS * WIDTH} parts")
    if (answer.status, answer.rows) != ("complete", [("forge",)]):
        sys.exit(2)
    print("why: expected 200, with a proof")
    began = time.monotonic()
    try:
        request = {"query": QUERY, "row": ["forge"], "as_of": answer.versions, "today": answer.today}
        with cluster.request("acme", "POST", "/why", json.dumps(request).encode(), token="auditor") as response:
            print(f"  got a proof of {len(response.read())} bytes in {time.monotonic() - began:.1f} s")
    except Refused as refusal:
        print(f"  got {refusal}".strip() + f", after {time.monotonic() - began:.1f} s")
        sys.exit(1)
