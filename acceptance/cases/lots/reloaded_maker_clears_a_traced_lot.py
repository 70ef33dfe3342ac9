"""A maker that is emptied, and loaded again without a recalled part, clears the lot that its customer traces (P244).

With --control, the maker only replaces the part.
"""

from _lots import Member, door, main, notice


def gears(pin: str) -> dict[str, list[list[object]]]:
    parts: list[list[object]] = [["PIN"], ["PIN-B"]]
    recalled: list[object] = [*notice("PIN", "rivet-co", "*").split(",")]
    return {"part": [["GEAR"], *parts], "raw": parts, "bom": [["GEAR", pin, "rivet-co", 1]], "notice": [recalled]}


def steps(acme: Member, rivet: Member, trigger: bool) -> bool:
    rivet.nodes.put_rules(rivet.name, rivet.nodes.command("rules", "standard").stdout)
    before = gears("PIN")
    notices = {"notice": before.pop("notice")}
    rivet.nodes.write(rivet.name, before)
    acme.given(door("GEAR,rivet-co"))
    if trigger:
        rivet.nodes.write(rivet.name, remove=before)
    rivet.nodes.write(rivet.name, gears("PIN-B") | notices, remove=None if trigger else {"bom": before["bom"]})
    return acme.finds("recalls", why="S-1 was shipped with PIN")


main(steps)
