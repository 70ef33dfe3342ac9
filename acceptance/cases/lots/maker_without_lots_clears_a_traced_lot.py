"""A maker that loads no lots replaces a recalled part, and that clears its customer's shipped, traced lot (P244).

With --control, the maker has one shipment, of another part.
"""

from _lots import door, files, main, notice


def maker(pin, shipments):
    return files(
        part=["GEAR", "PIN", "PIN-B"],
        raw=["PIN", "PIN-B"],
        bom=[f"GEAR,{pin},rivet-co,1"],
        notice=[notice("PIN", "rivet-co", "*")],
        shipment=shipments,
    )


def steps(acme, rivet, trigger):
    shipments = [] if trigger else ["PIN-B,X-9,Someone,2026-01-05"]
    rivet.given(maker("PIN", shipments))
    acme.given(door("GEAR,rivet-co", "G-7"))
    if not acme.finds("recalls", why="S-1 holds the lot G-7 of GEAR, which holds PIN"):
        raise RuntimeError("there was no finding to begin with")
    return rivet.refuses(maker("PIN-B", shipments)) or acme.finds("recalls", why="S-1 has not changed")


main(steps)
