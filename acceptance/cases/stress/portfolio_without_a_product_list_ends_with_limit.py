"""With no product.csv, a portfolio of small products and no findings ends with `limit`. The control lists the same products."""

from _stress import CONTROL, SITE, conclude, form, load, told
from cluster import running

PRODUCTS, EACH = 3_000, 100
with running(["acme", "beta"], 2, "-Xmx512m") as cluster:
    tops, inner = [f"T{i}" for i in range(PRODUCTS)], [f"S{i}" for i in range(PRODUCTS * EACH)]
    load(
        cluster,
        "acme",
        part=([name] for name in [*tops, *inner, "R"]),
        raw=[["R"]],
        site_certificate=[["acme", *SITE]],
        product=([name] for name in tops if CONTROL),
        bom=(
            line
            for i, name in enumerate(inner)
            for line in ([tops[i // EACH], name, "acme", 1], [name, "R", "acme", 1])
        ),
    )
    rows, verdict, seconds = answer = form(cluster, "acme", "portfolio", 120_000)
    print("got:", told(*answer))
conclude(
    "complete with no rows, since each product has 102 parts",
    (verdict["status"], rows) != ("complete", []) and told(*answer),
)
