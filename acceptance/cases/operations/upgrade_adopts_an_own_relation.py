#!/usr/bin/env python3
"""A member with 0.1.0's standard rules has relations of its own, `standard(name)` and `product(id)`.
`rules upgrade` gives their facts the meaning that the new rules have for those names."""

from _operations import Site, main, standard_rules


def case(trigger):
    standard, product = ("standard", "product") if trigger else ("known_standard", "spare")
    with Site(peers=("x", "y")) as w:
        w.up()
        w.rules("n0", standard_rules("0.1.0") + f"% Every standard that we have met.\n.decl {standard}(name: text).\n")
        w.add(
            part=[["P"]],
            raw=[["P"]],
            certificate=[["P", "ISO9001", "2099-01-01", "2020-01-01"]],
            **{standard: [["AS9100"], ["ISO9001"]]},
        )
        w.rules("n1", standard_rules("0.1.0") + f"% What our web shop offers.\n.decl {product}(id: text).\n", peer="y")
        w.add(
            "y",
            part=[["WING"], ["BOLT"]],
            raw=[["BOLT"]],
            bom=[["WING", "BOLT", "y", 1]],
            certificate=[["BOLT", "AS9100", "2099-01-01", "2020-01-01"]],
            **{product: [["BOLT"]]},
        )
        if w.show("audit", "P").returncode != 6 or w.show("audit", "WING", peer="y").returncode != 6:
            raise RuntimeError("no findings before the upgrade")
        for peer in "xy":
            w.show("rules", "upgrade", peer=peer)
        print("expected: each upgrade is refused, or P (only ISO9001) and WING (no certificate) stay findings")
        passed = [
            name
            for name, done in (("P", w.show("audit", "P")), ("y's portfolio", w.show("audit", "--all", peer="y")))
            if done.returncode == 0
        ]
        return passed and f"these pass after the upgrade: {passed}"


main(case)
