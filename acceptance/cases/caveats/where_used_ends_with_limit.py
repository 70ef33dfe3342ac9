#!/usr/bin/env python3
"""A member has 5,000 products of 120 parts each, and a heap of 256 MiB. One part is recalled. The control has 100."""

from _caveats import Site, main, need, site_certificate


def case(trigger):
    with Site() as w:
        w.start("n0", "n1", prefix=("env", "PEERLOG_JAVA_OPTS=-Xmx256m"))
        w.up()
        w.standard("x")
        w.add("x", site_certificate=site_certificate("x"))
        products = range(5000 if trigger else 100)
        lines = [(f"K-{product}", f"P-{product}-{number}") for product in products for number in range(120)]
        parts = "".join(f"{part}\n" for _, part in lines)
        loaded = w.sync(
            "x",
            raw="part\n" + parts,
            part="id\n" + parts + "".join(f"K-{product}\n" for product in products),
            bom="assembly,part,supplier,quantity\n" + "".join(f"{product},{part},x,1\n" for product, part in lines),
        )
        need(loaded.returncode == 0, "the sync failed")
        w.at("x", "audit", "--all", "--deadline", "100s")
        print("expected the one product K-7")
        recall = w.at("x", "query", "--form", "where-used", "P-7-7", "x", "--deadline", "100s")
        if recall.returncode == 3 and ("limit" in recall.stderr or "memory" in recall.stderr):
            return "a recall with one product ends with limit"
        need(recall.returncode == 0 and "K-7" in recall.stdout, "the recall failed in another way")


main(case)
