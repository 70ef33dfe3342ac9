"""A product is imported, and then the first product.csv is synced. The audit of all products passes without it. Control: the other order."""

from _writes import main, need, site


def case(acme, trigger):
    """a refusal or a word about WING, or the audit of all products still finds its expired PIN."""
    night = dict(
        part=["DOOR", "WING"], product=["DOOR"], bom=["DOOR,LATCH,rivet-co,1"], site_certificate=[site("acme")]
    )
    if not trigger:
        acme.given(**night)
    need(acme.imports("WING", ("PIN", "rivet-co")) and not acme.passes(), "WING should be a finding")
    return not acme.sync(**night) or "WING" in acme.said or not acme.passes()


main(case)
