"""An import whose names have one hash, and whose sender has hung up, gets another member's requests refused.

The control's names are as many and as long.
"""

import time
from itertools import product

from _stress import CONTROL, conclude, form, load, send, token, told
from cluster import running

with running(["acme", "beta", "gamma"], 2, "-Xmx512m -XX:ActiveProcessorCount=4") as cluster:
    node = cluster.peers["acme"]["primary"]
    other = next(peer for peer in cluster.peers if peer != "acme" and cluster.peers[peer]["primary"] == node)
    for peer in ("acme", other):
        load(cluster, peer, part=[["A"]], raw=[["A"]])
    bill = [["".join(pairs), "beta", 1, "kg"] for pairs in product(("Aa", "Cx" if CONTROL else "BB"), repeat=16)]
    document = {"products": [{"id": "TOP", "parts": [{"id": "TOP", "maker": "acme", "bill": bill}]}]}
    print(
        "the import gave",
        send(cluster, "acme", "POST", "/import", document, token=token(cluster, "acme", "loader"), timeout=4)[0],
    )
    time.sleep(2)
    answers = [form(cluster, other, "upstream", 5_000, part="A") for _ in range(3)]
    for answer in answers:
        print(f"an audit of one part at {other}:", told(*answer))
failed = sum(verdict["status"] != "complete" for _, verdict, _ in answers)
conclude(
    "the other member's audits are complete",
    failed and f"{failed} of 3 failed, up to 17 s after the sender had hung up",
)
