"""A line that will never be valid makes its assembly a finding."""

from _writes import Member, main, need, site


def case(acme: Member, trigger: bool) -> bool:
    """The audit of a later day passes."""
    acme.given(part=["DOOR", "HINGE"], product=["DOOR"], site_certificate=[site("acme")])

    (mapping,) = acme.files({"erp.conf": "bom.columns.valid_from = From"})
    bill = "assembly,part,supplier,quantity,From\nDOOR,LATCH,rivet-co,1,\n"
    need(acme.sync("--map", mapping, bom=bill + "DOOR,PIN,rivet-co,1,2090-01-01\n"), "the first bill was refused")
    need(acme.sync(*([] if trigger else ["--map", mapping]), bom=bill), "the second bill was refused")
    return acme.form("portfolio", today="2090-01-02")["findings"] == 0


if __name__ == "__main__":
    main(case)
