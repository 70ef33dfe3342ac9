#!/usr/bin/env python3
"""product.csv was sorted with its header, so that DOOR stands above it. The control has the header first."""

from _caveats import Site, certificates, main, need


def case(trigger):
    with Site() as w:
        w.up()
        night = w.sync(
            "x",
            product="DOOR\nid\nSTEP\n" if trigger else "id\nDOOR\nSTEP\n",
            part="id\nDOOR\nSTEP\nPIN\nPLATE\n",
            raw="part\nPIN\nPLATE\n",
            certificate=certificates("DOOR", "STEP", "PLATE"),
            bom="assembly,part,supplier,quantity\nDOOR,PIN,x,1\nSTEP,PLATE,x,1\n",
        )
        need(trigger or night.returncode == 0, "the sync failed")
        print("expected: a refused sync, or a finding for PIN")
        if night.returncode == 0 and w.at("x", "audit", "--all").returncode == 0:
            return "the product DOOR was dropped, and the portfolio passes"


main(case)
