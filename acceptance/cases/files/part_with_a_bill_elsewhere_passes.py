"""A component links to a bill of its own, and one of its contents is listed beside the link. That passes for its whole bill.

The control has an empty entry in place of that one line, which is rightly not believed.
"""

from _supplier import component, cyclonedx, lists, main


def steps(acme, trigger):
    acme.given(lists("DOOR"))
    link = {"type": "bom", "url": "urn:cdx:00000000-0000-4000-8000-000000000001/1"}
    parts = [component("GEARBOX", "acme", externalReferences=[link]), component("BOLT", "rivet-co")]
    document = cyclonedx("DOOR", parts, {"DOOR": "GEARBOX BOLT", "GEARBOX": "BOLT" if trigger else ""})
    acme.tries({"door.json": document}, command="import")
    return acme.does_not_pass("DOOR", "the bill of GEARBOX is in another document, which was never imported")


if __name__ == "__main__":
    main(steps)
