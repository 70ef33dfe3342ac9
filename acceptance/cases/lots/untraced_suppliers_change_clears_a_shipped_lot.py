"""A supplier replaces a recalled part in an assembly that its buyer does not trace, which clears the buyer's shipped lot (P244).

With --control, the buyer has recorded the assembly's lot.
"""

from _lots import Member, door, files, main, notice


def gears(pin: str) -> dict[str, str]:
    parts = ["PIN", "PIN-B"]
    recalled = [notice("PIN", "rivet-co", "*")]
    return files(part=["GEAR", *parts], raw=parts, bom=[f"GEAR,{pin},rivet-co,1"], notice=recalled)


def steps(acme: Member, rivet: Member, trigger: bool) -> bool:
    rivet.given(gears("PIN"))
    acme.given(door("GEAR,rivet-co") | (files(lot_input=[]) if trigger else {}))
    if not acme.finds("recalls", why="S-1 was shipped with PIN"):
        raise RuntimeError("there was no finding to begin with")
    rivet.given(gears("PIN-B"), "--allow-removals")
    return acme.finds("recalls", why="S-1 has not changed")


main(steps)
