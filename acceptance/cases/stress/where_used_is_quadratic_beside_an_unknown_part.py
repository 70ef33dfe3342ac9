"""`where-used` misses its deadline if a much-used part is not listed as raw. In the control it is, and is the part sought."""

from _stress import CONTROL, conclude, form, load, told
from cluster import running

with running(["acme", "beta"], 2, "-Xmx1g") as cluster:
    products = [[f"P{i}"] for i in range(60_000)]
    load(cluster, "beta", part=[["RIVET"], ["PIN"]], raw=[["PIN"]] + [["RIVET"]] * CONTROL)
    load(cluster, "acme", part=products, product=products, bom=[[name, "RIVET", "beta", 1] for (name,) in products])
    rows, verdict, _ = answer = form(
        cluster, "acme", "where-used", 20_000, part="RIVET" if CONTROL else "PIN", maker="beta"
    )
    print("got:", told(*answer))
conclude("complete, with 60,001 rows", (verdict["status"], len(rows)) != ("complete", 60_001) and told(*answer))
