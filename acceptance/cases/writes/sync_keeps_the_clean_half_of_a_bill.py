"""A file with no line for an imported product removes just the lines that were loaded into its bill. Control: the document gave both lines."""

from _writes import main, need, site


def case(acme, trigger):
    """DOOR's bill is left alone, or goes whole, or the sync is refused. In no case does DOOR pass."""
    night = dict(part=["DOOR", "HATCH"], bom=["HATCH,LATCH,rivet-co,1"], site_certificate=[site("acme")])
    acme.given(**night)
    need(acme.imports("DOOR", ("LATCH", "rivet-co"), *[("PIN", "rivet-co")] * (not trigger)), "the import was refused")
    need(acme.load(bom=["DOOR,PIN,rivet-co,1"]) and not acme.passes("DOOR"), "PIN should be a finding")
    acme.sync(**night)
    return not acme.passes("DOOR")


main(case)
