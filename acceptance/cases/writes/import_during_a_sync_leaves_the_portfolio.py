"""A product is imported while a sync of the lists runs, and the sync takes it out of `product`. Control: it is imported just before."""

import json

from _writes import certificate, main, need, site

MANY = [f"P{number}" for number in range(300_000)]
WING = {"products": [{"id": "WING", "parts": [{"id": "WING", "maker": "acme", "bill": [["PIN", "rivet-co", 1]]}]}]}


def case(acme, trigger):
    """the audit of all products finds the expired PIN in WING, as it does if the import comes before the sync, or after it."""
    acme.given(part=["DOOR", "WING"], product=["DOOR"], bom=["DOOR,LATCH,rivet-co,1"], site_certificate=[site("acme")])

    def night():
        return acme.sync(
            part=["DOOR", "WING", *MANY], product=["DOOR"], certificate=[certificate(part) for part in MANY]
        )

    def import_wing():
        return acme.http("POST", "/import", json.dumps(WING))

    imported = acme.during(night, import_wing)[1] if trigger else import_wing() and night()
    need(imported or trigger, "the control was refused")
    acme.rows("?- product(Id).")
    return not (imported and acme.passes())


main(case)
