"""A member with one product and a million shipped serial numbers can't ask `recalls`, on the heap that 4 GiB gives.

The answer has 1,000 rows. The control has 100,000 serial numbers.
"""

from _size import CONTROL, SITE, ask, conclude, load, one_core_nodes

SERIALS = 100_000 if CONTROL else 1_000_000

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
        part=[["PUMP"]],
        product=[["PUMP"]],
        bom=[["PUMP", "BAR", "mill", 1]],
        site_certificate=[["acme", *SITE]],
        lot_input=(f'["PUMP","SN-{i:08d}","BAR","mill","HEAT-{i // 1000}"]' for i in range(SERIALS)),
        shipment=(f'["PUMP","SN-{i:08d}","customer-{i % 300}","2025-01-01"]' for i in range(SERIALS)),
    )
    recalls = ask(cluster, "acme", "recalls", 220, keep=True)
    print("recalls:", recalls)
conclude(
    "a complete answer with the 1,000 serial numbers that have HEAT-7",
    (recalls.status, sorted(row[1] for row in recalls.rows)) != ("complete", [f"SN-{i:08d}" for i in range(7000, 8000)])
    and str(recalls),
)
