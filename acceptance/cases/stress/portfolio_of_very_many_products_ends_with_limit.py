"""A portfolio of 400,000 products, each with one part and no finding, ends with `limit`. The control has 40,000."""

from _stress import CONTROL, SITE, conclude, form, load, told
from cluster import running

PRODUCTS = [f"T{i}" for i in range(40_000 if CONTROL else 400_000)]

with running(["acme", "beta"], 2, "-Xmx512m") as cluster:
    load(
        cluster,
        "acme",
        part=([name] for name in [*PRODUCTS, "R"]),
        raw=[["R"]],
        site_certificate=[["acme", *SITE]],
        product=([name] for name in PRODUCTS),
        bom=([name, "R", "acme", 1] for name in PRODUCTS),
    )
    rows, verdict, seconds = answer = form(cluster, "acme", "portfolio", 120_000)
conclude("complete with no rows", (verdict["status"], rows) != ("complete", []) and told(*answer))
