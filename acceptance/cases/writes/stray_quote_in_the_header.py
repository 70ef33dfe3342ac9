"""A stray quote in the header swallows the rows below it."""

from _writes import Member, main, site


def case(acme: Member, trigger: bool) -> bool:
    """The file is refused, or DOOR does not pass."""
    acme.given(part=["DOOR", "HINGE"], product=["DOOR"], site_certificate=[site("acme")])

    name = '"Name' if trigger else "Name"
    bill = f'assembly,part,supplier,quantity,{name}\nDOOR,PIN,rivet-co,1,pin 1/2"\nDOOR,LATCH,rivet-co,1,latch\n'
    return not (acme.sync(bom=bill) and acme.passes("DOOR"))


if __name__ == "__main__":
    main(case)
