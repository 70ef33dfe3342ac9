"""A product's bill leads only round a loop, through a subcontractor's part. Control: acme does that step itself."""

from _week import main, site


def case(w, trigger):
    """the audit of DOOR has a finding, since no bill says what it is made of."""
    w.sync(
        "acme",
        part=["DOOR"] + ["PAINTED"] * (not trigger),
        product=["DOOR"],
        bom=[f"DOOR,PAINTED,{'Paintwell' if trigger else 'acme'},1", "PAINTED,DOOR,acme,1"],
        outside=["Paintwell"],
        site_certificate=[site("acme"), site("Paintwell")],
    )
    return [w.audit("DOOR"), w.audit("--all")] == [6, 6]


main(case)
