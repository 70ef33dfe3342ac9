"""A document lists GEARBOX twice, and calls one use incomplete. The other's empty entry makes the part raw.

The control calls both uses incomplete.
"""

from _supplier import component, cyclonedx, lists, main


def steps(acme, trigger):
    acme.given(lists("DOOR"))
    gearboxes = [component("GEARBOX", "acme", **{"bom-ref": side}) for side in ("left", "right")]
    doubt = {"aggregate": "incomplete", "assemblies": ["right"] if trigger else ["left", "right"]}
    document = cyclonedx("DOOR", gearboxes, {"left": "", "right": ""}, compositions=[doubt])
    acme.tries({"door.json": document}, command="import")
    return acme.does_not_pass("DOOR", "the document says that GEARBOX has contents which it does not list")


if __name__ == "__main__":
    main(steps)
