"""`recalls PUMP SN-X` reads all of the pump's shipments, which takes 25 s if there are 4 million.

The answer has one row, and needs nine facts. The control has the same shipments under another product.
"""

from _size import CONTROL, SITE, ask, conclude, load, one_core_nodes

OTHERS = 4_000_000
THEIR_PRODUCT = "VALVE" if CONTROL else "PUMP"

with one_core_nodes(["acme", "mill"], 2, "2g") as cluster:
    load(
        cluster,
        "mill",
        part=[["BAR"]],
        raw=[["BAR"]],
        site_certificate=[["mill", *SITE]],
        notice=[["N-1", "BAR", "mill", "HEAT-7", "cracks", "2020-01-01"]],
    )
    load(
        cluster,
        "acme",
        part=[["PUMP"], ["VALVE"]],
        product=[["PUMP"], ["VALVE"]],
        site_certificate=[["acme", *SITE]],
        bom=[["PUMP", "BAR", "mill", 1], ["VALVE", "BAR", "mill", 1]],
        lot_input=[["PUMP", "SN-X", "BAR", "mill", "HEAT-7"]],
        shipment=[["PUMP", "SN-X", "airline", "2025-01-01"]],
    )
    load(
        cluster,
        "acme",
        shipment=(f'["{THEIR_PRODUCT}","SN-{i:08d}","customer-{i % 300}","2025-01-01"]' for i in range(OTHERS)),
    )
    recall = ask(cluster, "acme", "recalls", 30, keep=True, part="PUMP", lot="SN-X")
    read = recall.verdict.get("stats", {}).get("facts_read", 0)
    print(f"recalls PUMP SN-X: {recall}, {read} facts read")
conclude(
    "a complete answer with one row, which reads under 10,000 facts",
    ((recall.status, [row[:3] for row in recall.rows]) != ("complete", [["PUMP", "SN-X", "airline"]]) or read >= 10_000)
    and f"{recall}, {read} facts read",
)
