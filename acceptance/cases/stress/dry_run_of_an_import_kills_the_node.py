"""The dry run of an import of 200 kB ends the node. The control's assembly has a short name."""

from _stress import CONTROL, conclude, deaths, load, pids, send, token
from cluster import running

with running(["acme", "beta"], 2, "-Xmx512m") as cluster:
    nodes, loader = pids(cluster), token(cluster, "acme", "loader")
    load(cluster, "acme", part=[["A"]])
    name = "Ω" + "A" * (10 if CONTROL else 8_000)
    parts = [
        {"id": "TOP", "maker": "acme", "bill": [[name, "acme", 1]]},
        {"id": name, "maker": "acme", "bill": [[f"P{i}", "beta", 1] for i in range(9_000)]},
    ]
    status, reply = send(
        cluster, "acme", "POST", "/import", {"dry_run": True, "products": [{"id": "TOP", "parts": parts}]}, token=loader
    )
    print("the dry run gave", status, reply[:120])
    dead = deaths(cluster, nodes)
conclude("a report or 413, and the node lives", dead)
