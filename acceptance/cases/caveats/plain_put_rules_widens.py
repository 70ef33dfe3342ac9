#!/usr/bin/env python3
"""PUT /rules with no flag exports a private relation at one peer, and undoes a narrowed export at another that has
no facts yet. The control sends ?widen=false."""

from _caveats import Site, main, need


def case(trigger):
    with Site(("acme", "fresh", "rival")) as w:
        w.up()
        path = "/rules" if trigger else "/rules?widen=false"
        private = ".decl price(part: text, cents: int).\n"
        w.program("acme", private)
        w.add("acme", price=[["PIN", 1234]])
        print("acme:", w.call("acme", "PUT", path, private + ".export price.\n", kind="text/plain")[0])
        standard = w.standard("rival")
        narrowed = standard.replace(".export source, component, ", ".export source, component to self.\n.export ")
        need(narrowed != standard, "the standard rules have changed")
        w.program("fresh", narrowed)
        print("fresh:", w.call("fresh", "PUT", path, standard.encode(), kind="text/plain")[0])
        w.add("fresh", bom=[["DOOR", "SECRET", "fresh", 1]])
        seen = w.ask("rival", "?- price@acme(P, C).")[1] + w.ask("rival", '?- source@fresh("DOOR", P, M).')[1]
        print("expected two refusals, and no rows for the rival; it read", seen)
        if seen:
            return "an install with no flag widened an export"


main(case)
