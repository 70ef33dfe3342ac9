"""After a recalled part was replaced, a row that says which subassembly an earlier lot holds clears that lot (P244).

With --control, that row is loaded before the bill changes.
"""

from _lots import files, main, notice


def night(pin, inputs):
    return files(
        part=["DOOR", "HINGE", "PIN", "PIN-B"],
        product=["DOOR"],
        raw=["PIN", "PIN-B"],
        bom=["DOOR,HINGE,acme,1", f"HINGE,{pin},acme,1"],
        shipment=["DOOR,S-1,Northern Air,2026-02-02"],
        notice=[notice("PIN", "acme", "*")],
        lot_input=inputs,
    )


def steps(acme, _rivet, trigger):
    traced = ["DOOR,S-1,HINGE,acme,H-1"]
    acme.given(night("PIN", [] if trigger else traced))
    acme.given(night("PIN-B", [] if trigger else traced))
    if not acme.finds("recalls", why="S-1 was shipped with PIN"):
        raise RuntimeError("there was no finding to begin with")
    return acme.refuses(night("PIN-B", traced)) or acme.finds("recalls", why="S-1 has not changed")


main(steps)
