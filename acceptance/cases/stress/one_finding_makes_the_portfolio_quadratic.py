"""One revoked alloy makes a portfolio of one row miss its deadline. The control revokes a part of the first tier instead."""

from _stress import CONTROL, conclude, form, load, load_tiers, told
from cluster import running

with running(["acme", "beta"], 2, "-Xmx512m") as cluster:
    load_tiers(cluster, "acme", 10_000)
    clean = form(cluster, "acme", "portfolio")
    print("with no finding:", told(*clean))
    if clean[1]["status"] != "complete":
        raise RuntimeError("the clean portfolio is not complete")
    load(cluster, "acme", revoked=[["T0-1" if CONTROL else "ALLOY", "AS9100", "2025-01-01"]])
    rows, verdict, seconds = answer = form(cluster, "acme", "portfolio", max(20_000, int(5_000 * clean[2])))
    print("with one finding:", told(*answer))
conclude(
    "one row, in about the time of the clean portfolio",
    (verdict["status"], len(rows)) != ("complete", 1) and told(*answer),
)
