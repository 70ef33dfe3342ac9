#!/usr/bin/env python3
"""One unlisted rivet is in 1,500 products. The control has 15."""

from _caveats import Site, main, need, site_certificate


def case(trigger: bool) -> str | None:
    with Site() as w:
        w.up()
        w.standard("x")
        products = [f"PRODUCT-{number:06}" for number in range(1500 if trigger else 15)]
        w.add(
            "x",
            site_certificate=site_certificate("x"),
            part=[[product] for product in products],
            bom=[[product, "RIVET", "x", 1] for product in products],
        )
        portfolio = w.form("x", "portfolio")
        need(portfolio["status"] == "complete" and portfolio["findings"] == 1, "there is not one finding")
        rows = len(portfolio["rows"])
        print("expected one row; got", rows)
        return "a portfolio has several rows for one finding" if rows > 1 else None


main(case)
