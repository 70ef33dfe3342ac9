"""A portfolio of 400,000 products, each with one part and no finding, ended with `limit`, as did `where-used`. The control has 40,000."""

from _stress import CONTROL, SITE, conclude, form, load, told
from cluster import running

PRODUCTS = [f"T{i}" for i in range(40_000 if CONTROL else 400_000)]

with running(["acme", "beta"], 2, "-Xmx512m") as cluster:
    load(
        cluster,
        "acme",
        part=([name] for name in [*PRODUCTS, "R", "S"]),
        raw=[["R"], ["S"]],
        site_certificate=[["acme", *SITE]],
        product=([name] for name in PRODUCTS),
        bom=([name, "S" if name == "T7" else "R", "acme", 1] for name in PRODUCTS),
    )
    rows, verdict, seconds = answer = form(cluster, "acme", "portfolio", 120_000)
    users, its_verdict, _ = recall = form(cluster, "acme", "where-used", 120_000, part="S", maker="acme")
conclude(
    "a complete portfolio with no rows, and a complete recall of S and T7",
    ((verdict["status"], rows) != ("complete", []) and told(*answer))
    or ((its_verdict["status"], sorted(row[0] for row in users)) != ("complete", ["S", "T7"]) and told(*recall)),
)
