"""A product that was imported can't be imported again, even with one line. The control's first document is smaller."""

import sys

from _stress import CONTROL, conclude, send
from cluster import running

LINES = 50_000 if CONTROL else 125_000
with running(["acme", "beta"], 2, "-Xmx512m") as cluster:
    send(
        cluster,
        "acme",
        "POST",
        "/import",
        {"products": [{"id": "X", "parts": [{"id": "X", "maker": "acme", "bill": []}]}]},
    )
    parts = [
        {"id": f"PART-{i:06}", "maker": "acme", "bill": [[f"PART-{20 * i + k:06}", "acme", 1] for k in range(1, 21)]}
        for i in range(LINES // 20)
    ]
    status, reply = send(cluster, "acme", "POST", "/import", {"products": [{"id": "PART-000000", "parts": parts}]})
    if status != 200:
        print("the first import gave", status, reply[:200])
        sys.exit(0 if status == 413 else 2)
    parts = [{"id": "PART-000000", "maker": "acme", "bill": [["KIT", "beta", 1]]}]
    revision = {"products": [{"id": "PART-000000", "parts": parts}], "allow_removals": True}
    status, reply = send(cluster, "acme", "POST", "/import", revision)
    print("the import of one line gave", status, reply[:200])
conclude("the new document takes the place of the earlier one", status != 200 and f"it gave {status}")
