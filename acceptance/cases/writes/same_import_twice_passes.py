"""The same document is imported twice. The first time a part with no bill stays a finding, and the second time it is made raw. Control: once."""

from _writes import main, need, site


def case(acme, trigger):
    """the second import changes nothing, and GEARBOX, whose bill was never loaded, stays a finding."""
    acme.given(part=["DOOR", "GEARBOX"], site_certificate=[site("acme")])
    parts = ("GEARBOX", "acme"), ("LATCH", "rivet-co")
    need(acme.imports("DOOR", *parts) and not acme.passes("DOOR"), "GEARBOX should be a finding")
    if trigger:
        acme.imports("DOOR", *parts)
    return not acme.passes("DOOR")


main(case)
