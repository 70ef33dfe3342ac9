"""A member has sold on a recalled lot of a member's part. It takes the part out of its bill, and the lot passes (P244).

With --control, the part stays in the bill.
"""

from _lots import files, main, notice, pins


def night(*lines):
    return files(
        part=["DOOR", "PIN", "BOLT"],
        product=["DOOR"],
        raw=["PIN", "BOLT"],
        bom=list(lines),
        shipment=["PIN,H-77,Northern Air,2026-02-02"],
    )


def steps(acme, rivet, trigger):
    rivet.given(pins(notice=[notice("PIN", "rivet-co", "H-77")]))
    acme.given(night("DOOR,PIN,rivet-co,2"))
    if not acme.finds("recalls", "PIN", "H-77", why="its maker has recalled that lot"):
        raise RuntimeError("there was no finding to begin with")
    lines = ["DOOR,BOLT,acme,2"] + ([] if trigger else ["DOOR,PIN,rivet-co,2"])
    return acme.refuses(night(*lines)) or acme.finds("recalls", why="the lot H-77 was shipped, and is still recalled")


main(steps)
