"""An audit of a later day misses a sub-assembly's coming revision."""

from _writes import Member, main, need, site


def case(acme: Member, trigger: bool) -> bool:
    """The audit of a later day does not pass."""
    acme.given(part=["DOOR", "HINGE"], product=["DOOR"], site_certificate=[site("acme")])

    (mapping,) = acme.files({"erp.conf": "bom.columns { level = Level, valid_from = From, valid_to = To }"})
    present, coming = ("2089-12-31", "1,HINGE,acme,1,2090-01-01,\n") if trigger else ("", "")
    bill = (
        "Level,part,supplier,quantity,From,To\n0,DOOR,acme,,,\n"
        f"1,HINGE,acme,1,,{present}\n2,LATCH,rivet-co,1,,\n{coming}2,PIN,rivet-co,1,2090-01-01,\n"
    )
    need(acme.sync("--map", mapping, bom=bill), "the bill was refused")
    return acme.form("portfolio", today="2090-01-02")["findings"] > 0


if __name__ == "__main__":
    main(case)
