"""An auditor's `why` for a row of the portfolio outlasts its deadline, and meanwhile another member's requests are refused.

The control asks `why` for a part of the first tier.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from _stress import CONTROL, conclude, form, load, load_tiers, send, told
from cluster import running

DEADLINE = 10
with running(["acme", "beta", "gamma"], 2, "-Xmx512m -XX:ActiveProcessorCount=4") as cluster:
    node = cluster.peers["acme"]["primary"]
    other = next(peer for peer in cluster.peers if peer != "acme" and cluster.peers[peer]["primary"] == node)
    part, products = ("T0-1", ["PRODUCT-1"]) if CONTROL else ("ALLOY", sorted(f"PRODUCT-{i}" for i in range(20)))
    load(cluster, other, part=[["A"]], raw=[["A"]])
    load_tiers(cluster, "acme", 10_000)
    load(cluster, "acme", revoked=[[part, "AS9100", "2025-01-01"]])
    row = [
        part,
        "acme",
        "revoked on 2025-01-01",
        "AS9100",
        {"date": "2024-12-31"},
        len(products),
        ", ".join(products),
        "finding",
        "",
    ]
    began = time.monotonic()
    status, reply = send(
        cluster,
        "acme",
        "POST",
        "/why",
        {"form": "portfolio", "row": row, "deadline_ms": DEADLINE * 1000},
        token="auditor",
        timeout=DEADLINE + 3,
    )
    print(f"why gave {status} after {time.monotonic() - began:.1f} s: {reply[:100]}")
    time.sleep(1)
    with ThreadPoolExecutor() as pool:
        write = pool.submit(
            send, cluster, other, "POST", "/facts", {"add": {"part": [[f"P{i}"] for i in range(1_000)]}}, timeout=4
        )
        recall = form(cluster, other, "where-used", 4_000, part="A", maker=other)
    print(f"then at {other}: where-used gave {told(*recall)}; a write of 10 kB gave {write.result()[0]}")
faults = [
    fault
    for fault, shows in {
        "why had no reply 3 s after its deadline": status == 0,
        "the other member's where-used failed": recall[1]["status"] != "complete",
        "the other member's write had no reply": write.result()[0] != 200,
    }.items()
    if shows
]
conclude("a reply by the deadline, and the other member is served", "; ".join(faults))
