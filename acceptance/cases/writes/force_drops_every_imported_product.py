"""A refusal names one imported line, and advises --force. That also drops every other imported product. Control: no line differs, so no --force."""

from _writes import main, need, site


def case(acme, trigger):
    """the audit of all products still finds the expired PIN in the imported WING, of which neither the files nor the refusal spoke."""
    night = dict(part=["DOOR", "WING"], product=["DOOR"], site_certificate=[site("acme")])
    acme.given(**night)
    need(
        acme.imports("DOOR", ("LATCH", "rivet-co")) and acme.imports("WING", ("PIN", "rivet-co")),
        "an import was refused",
    )
    need(not acme.passes(), "WING should be a finding")
    night["bom"] = [f"DOOR,LATCH,rivet-co,{2 if trigger else 1}"]
    if not acme.sync(**night):
        if "--force" not in acme.said or "WING" in acme.said:
            return True
        acme.sync("--force", **night)
    acme.rows('?- bom("WING", Part, Supplier, Quantity).')
    return not acme.passes()


main(case)
