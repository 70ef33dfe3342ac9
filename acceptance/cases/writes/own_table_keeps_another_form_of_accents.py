"""One sync reads the same bytes as two names: in the standard tables, and in a member's own. Control: the accent is in NFC already."""

from _writes import main, site


def case(acme, trigger):
    """DOOR does not pass, since recall.csv names its part with the same bytes as the other files."""
    part = "BU\u0308GEL" if trigger else "B\u00dcGEL"
    acme.add_rules('.decl recall(part: text, day: date).\nrevoked(P, "AS9100", Day) :- recall(P, Day).')
    taken = acme.sync(
        part=["DOOR", part],
        raw=[part],
        bom=[f"DOOR,{part},acme,1"],
        site_certificate=[site("acme")],
        recall=f"part,day\n{part},2026-03-01\n",
    )
    return not acme.passes("DOOR") if taken else trigger


main(case)
