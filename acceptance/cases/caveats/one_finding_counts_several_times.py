#!/usr/bin/env python3
"""One uncertified rivet is in 2,000 products. The control has 20."""

from _caveats import FAR, Site, main, need


def case(trigger):
    with Site() as w:
        w.up()
        w.standard("x")
        products = [f"PRODUCT-{number:05}" for number in range(2000 if trigger else 20)]
        w.add(
            "x",
            part=[[each] for each in [*products, "RIVET"]],
            raw=[["RIVET"]],
            bom=[[each, "RIVET", "x", 1] for each in products],
            certificate=[[each, "AS9100", FAR] for each in products],
        )
        answer = w.form("x", "portfolio")
        need(answer["status"] == "complete", answer["missing"])
        print("expected 1 finding; got", answer["findings"], [row[:3] for row in answer["rows"]])
        if answer["findings"] != 1:
            return "one finding is counted several times"


main(case)
