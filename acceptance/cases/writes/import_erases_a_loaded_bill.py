"""A document drops a non-member's part for one revision, and the bill that was loaded for it is erased. Control: acme makes the part."""

from _writes import main, need, site


def case(acme, trigger):
    """PANEL's bill stays, since no document gave it. When PANEL is back, its expired PIN is a finding again."""
    maker = "Panelworks" if trigger else "acme"
    acme.given(
        part=["DOOR"] + ["PANEL"] * (not trigger),
        product=["DOOR"],
        outside=["Panelworks"],
        bom=[f"DOOR,PANEL,{maker},1", "PANEL,PIN,rivet-co,4"],
        site_certificate=[site("acme"), site("Panelworks")],
    )
    latch, panel = ("LATCH", "rivet-co"), ("PANEL", maker)
    need(acme.imports("DOOR", latch, panel) and not acme.passes("DOOR"), "PIN should be a finding")
    acme.imports("DOOR", latch)
    acme.imports("DOOR", latch, panel)
    acme.passes("DOOR")
    return bool(acme.rows('?- bom("PANEL", Part, Supplier, Quantity).'))


main(case)
