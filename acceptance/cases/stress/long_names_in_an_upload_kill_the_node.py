"""One dry run whose names are long, but under 8 KiB, ends the node. The control's file is as large, with 100 such names."""

from _stress import CONTROL, conclude, deaths, lines_of, load, pids, send, token
from cluster import running

with running(["acme", "beta"], 2, "-Xmx512m") as cluster:
    nodes, loader = pids(cluster), token(cluster, "acme", "loader")
    load(cluster, "acme", part=[["A"]])
    suppliers = 100 if CONTROL else 50_000
    bill = (["A", f"P{i}", f"S{i % suppliers}" + "x" * 8_100, 1] for i in range(50_000))
    status, reply = send(
        cluster, "acme", "POST", "/load?dry_run=true", lines_of({"bom": bill}), token=loader, timeout=300
    )
    print("the dry run gave", status, reply[:120])
    dead = deaths(cluster, nodes)
conclude("a report or a refusal, and the node lives", dead)
