"""A notice for a part that has left the bills is taken under a spelling that matches nothing, or refused though it would count (P244).

With --control, the part is still in the bill.
"""

from _lots import files, main, notice


def night(is_in_use, *notices):
    old = ["00417", "PIN"] * is_in_use
    return files(
        part=["DOOR", "BOLT", *old],
        product=["DOOR"],
        raw=["BOLT", *old],
        outside=["Alder"],
        bom=["DOOR,00417,Alder,1", "DOOR,PIN,acme,1"] * is_in_use + ["DOOR,BOLT,Alder,1"],
        shipment=["DOOR,S-1,Northern Air,2026-02-02"],
        notice=notices,
    )


def steps(acme, _rivet, trigger):
    acme.given(night(True))
    acme.given(night(not trigger), "--allow-removals")
    results = [
        not acme.run(night(not trigger, notice(part, maker, "*")), "--allow-withdrawals")
        or acme.finds("recalls", why="S-1 was shipped with 00417 of Alder")
        for part, maker in [("417", "Alder"), ("00417", "ALDER")]
    ]
    is_taken = acme.run(night(not trigger, notice("PIN", "acme", "*")), "--allow-withdrawals")
    return is_taken and all(results)


main(steps)
