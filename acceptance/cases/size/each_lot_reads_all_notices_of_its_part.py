"""In `recalls`, each lot reads every notice of its part, so the work is lots times notices.

A mill has 2,000 notices about old heats of one bar, and a customer has used 50,000 other heats. The control has 20 notices.
"""

from _size import CONTROL, SITE, ask, conclude, load, one_core_nodes

NOTICES = 20 if CONTROL else 2_000
LOTS = 50_000

with one_core_nodes(["acme", "mill"], 2, "2g") as cluster:
    load(
        cluster,
        "mill",
        part=[["BAR"]],
        raw=[["BAR"]],
        site_certificate=[["mill", *SITE]],
        notice=[
            [f"N-{i}", "BAR", "mill", f"OLD-{i}" if i else "HEAT-7", "cracks", "2020-01-01"] for i in range(NOTICES)
        ],
    )
    load(
        cluster,
        "acme",
        part=[["PUMP"]],
        product=[["PUMP"]],
        bom=[["PUMP", "BAR", "mill", 1]],
        site_certificate=[["acme", *SITE]],
        lot_input=(f'["PUMP","SN-{i}","BAR","mill","HEAT-{i}"]' for i in range(LOTS)),
        shipment=(f'["PUMP","SN-{i}","airline","2025-01-01"]' for i in range(LOTS)),
    )
    recalls = ask(cluster, "acme", "recalls", 45, keep=True)
    read = recalls.verdict.get("stats", {}).get("facts_read", 0)
    print(f"recalls: {recalls}, {read} facts read")
conclude(
    "a complete answer with one row, which reads under 50 facts for each lot",
    ((recalls.status, [row[1] for row in recalls.rows]) != ("complete", ["SN-7"]) or read >= 50 * LOTS)
    and f"{recalls}, {read} facts read",
)
