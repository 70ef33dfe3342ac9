"""A portfolio of 500,000 parts is larger than the asked node's memory, and completes. Every part is declared, so their screen has no row.
It must complete too (P27, P50, P145; limits.md, "Size").

With --control there are 50,000 parts. PARTS, HEAP and UNTIL in the environment set other sizes, and the declarations' last day.
"""

import os

from _forms import CONTROL, TODAY, form, run, standard_rules
from cluster import running

PARTS = int(os.environ.get("PARTS", 50_000 if CONTROL else 500_000))
UNTIL = os.environ.get("UNTIL", "2099-12-31")
FAN = 10


def load(cluster, peer, relation, header, rows):
    cluster.load_csv(peer, relation, "\n".join([header, *rows, ""]).encode())


def case():
    with running(["acme", "idle", "smelt"], 4, "-Xmx" + os.environ.get("HEAP", "256m")) as cluster:
        for peer in ("acme", "smelt"):
            cluster.put_rules(peer, standard_rules())
            cluster.write(
                peer,
                {
                    "site_certificate": [[peer, "AS9100", "1", "issuer", "2020-01-01", "2099-12-31"]],
                    "declaration": [["*", peer, "origin", "DE", UNTIL, "document"]],
                },
            )
        cluster.write(
            "acme",
            {
                "part": [["DOOR"]],
                "product": [["DOOR"]],
                "bom": [["DOOR", "P0", "smelt", 1]],
                "restricted": [["origin", "XX", "list"]],
            },
        )
        load(cluster, "smelt", "part", "id", (f"P{i}" for i in range(PARTS)))
        load(cluster, "smelt", "raw", "part", (f"P{i}" for i in range(PARTS) if FAN * i + 1 >= PARTS))
        load(
            cluster,
            "smelt",
            "bom",
            "assembly,part,supplier,quantity",
            (f"P{(i - 1) // FAN},P{i},smelt,1" for i in range(1, PARTS)),
        )
        for name in ("portfolio", "recalls"):
            rows, verdict = form(cluster, "acme", name, 100)
            print(name, len(rows), verdict["status"], verdict["missing"])
            assert (rows, verdict["status"]) == ([], "complete"), verdict
        rows, verdict = form(cluster, "acme", "screen", 100, topic="origin")
        print("screen", len(rows), verdict["status"], verdict["missing"], verdict.get("values"))
        good = (
            verdict["status"] == "complete"
            and len(rows) == (PARTS + 1) * (UNTIL < TODAY)
            and verdict["values"] == {"DE": PARTS + 1}
        )
        return [] if good else [f"the screen of {PARTS} parts is {verdict['status']}: {verdict['missing']}"]


run(case)
