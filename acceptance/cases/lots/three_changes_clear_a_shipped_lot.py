"""New rules, a resold part's first bill, and a late input that was on no bill each clear a shipped lot (P244).

With --control, the rules and the resold part stay as they are, and the input comes before the change.
"""

from _lots import Member, files, main, notice

DAY = "2099-01-01"
RULE = '\nbom("DOOR", "PIN", "rivet-co", 1).\n'


def steps(acme: Member, rivet: Member, trigger: bool) -> bool:
    rivet.given(files(part=["PIN", "ROD"], raw=["PIN", "ROD"], notice=[notice("PIN", "rivet-co", "*")]))
    standard = acme.nodes.command("rules", "standard").stdout
    acme.nodes.put_rules("acme", standard + RULE)
    parts = ["DOOR", "GATE", "HINGE", "KIT"]
    lines = [[part, "ROD", "rivet-co", 1] for part in parts]
    pins = [[part, "PIN", "rivet-co", 1] for part in ("HINGE", "KIT")]
    shipped = [[part, "S-1", "Northern Air", DAY] for part in ("DOOR", "GATE", "PIN")]
    late = {"lot_input": [["GATE", "S-1", "HINGE", "acme", "H-1"]]}
    acme.nodes.write("acme", {"part": [[part] for part in parts], "bom": lines + pins, "shipment": shipped[:2]})
    if not trigger:
        acme.nodes.write("acme", late)
    acme.nodes.write("acme", remove={"bom": pins[:1]})
    acme.nodes.write("acme", {"shipment": shipped[2:]})
    if trigger:
        acme.nodes.write("acme", late)
        acme.nodes.put_rules("acme", standard + "\n% The line has gone.\nchanged(1).\n")
        made = [["PIN", "ROD", "rivet-co", 1], ["KIT", "PIN", "acme", 1]]
        acme.nodes.write("acme", {"part": [["PIN"]], "bom": made})
    return all(
        [
            acme.finds("recalls", part, "S-1", why="it was shipped with PIN") and "N-1" in acme.said
            for part in ("DOOR", "GATE", "PIN")
        ]
    )


main(steps)
