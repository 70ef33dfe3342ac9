"""One POST /facts, whose sender has long hung up, gets every query of another member on the node refused.

The control's write is as large, but its standards begin with letters and not with zeros.
"""

import time

from _stress import CONTROL, conclude, form, load, send, token, told
from cluster import running

with running(["acme", "beta", "gamma"], 2, "-Xmx512m -XX:ActiveProcessorCount=4") as cluster:
    node = cluster.peers["acme"]["primary"]
    other = next(peer for peer in cluster.peers if peer != "acme" and cluster.peers[peer]["primary"] == node)
    for peer in ("acme", other):
        load(cluster, peer, part=[["A"]], raw=[["A"]], certificate=[["A", "AS9100", "2099-01-01"]])
    pad = ("K" if CONTROL else "0") * 8_000
    write = {
        "add": {
            "certificate": [["A", f"{pad}1X{i}Y", "2099-01-01"] for i in range(200)],
            "revoked": [["A", f"{pad}2Z", f"2025-01-{day:02}"] for day in range(1, 21)],
        }
    }
    print(
        "the write gave",
        send(cluster, "acme", "POST", "/facts", write, token=token(cluster, "acme", "loader"), timeout=3),
    )
    time.sleep(3)
    answers = [form(cluster, other, "upstream", 5_000, part="A") for _ in range(4)]
    for answer in answers:
        print(f"an audit of one part at {other}:", told(*answer))
failed = sum(verdict["status"] != "complete" for _, verdict, _ in answers)
conclude(
    "the other member's audits are complete",
    failed and f"{failed} of 4 failed, up to 23 s after the writer had hung up",
)
