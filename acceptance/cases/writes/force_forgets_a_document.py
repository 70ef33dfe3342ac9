"""A forced sync changes the only line of the imported WING. Control: the files give the line as it is."""

from _writes import Member, main, need, site


def case(acme: Member, trigger: bool) -> bool:
    """the portfolio still has WING, whose PIN has expired."""
    door = "DOOR,LATCH,rivet-co,1"
    acme.given(product=["DOOR"], part=["DOOR"], bom=[door], site_certificate=[site("acme")])
    need(acme.imports("WING", ("PIN", "rivet-co")), "the import was refused")
    bom = [door, f"WING,PIN,rivet-co,{2 if trigger else 1}"]
    need(acme.sync("--force", product=["DOOR"], part=["DOOR", "WING"], bom=bom), "the sync was refused")
    return not acme.passes()


main(case)
