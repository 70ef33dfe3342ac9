"""A lot is shipped before a recalled part is replaced, but its row is loaded just after the new bill, and it passes (P244).

With --control, the same two files are loaded in the other order.
"""

from _lots import files, main, notice

FIRST, SECOND = "DOOR,S-1,Northern Air,2026-02-02", "DOOR,S-2,Northern Air,2026-02-03"


def steps(acme, _rivet, trigger):
    acme.given(
        files(
            part=["DOOR", "PIN", "PIN-B"],
            product=["DOOR"],
            raw=["PIN", "PIN-B"],
            bom=["DOOR,PIN,acme,1"],
            shipment=[FIRST],
            notice=[notice("PIN", "acme", "*")],
        )
    )
    night = [files(bom=["DOOR,PIN-B,acme,1"]), files(shipment=[FIRST, SECOND])]
    for each in night if trigger else reversed(night):
        acme.given(each)
    return acme.finds("recalls", "DOOR", "S-2", why="S-2 was shipped before the bill changed")


main(steps)
