"""A sync is refused for a later day's line that has no supplier yet."""

from _writes import Member, main


def case(acme: Member, trigger: bool) -> bool:
    """The file is taken."""
    (mapping,) = acme.files({"erp.conf": "bom.columns.valid_from = From"})
    supplier = "" if trigger else "rivet-co"
    bill = f"assembly,part,supplier,quantity,From\nDOOR,LATCH,rivet-co,1,\nDOOR,PIN,{supplier},1,2090-01-01\n"
    return acme.sync("--map", mapping, bom=bill)


if __name__ == "__main__":
    main(case)
