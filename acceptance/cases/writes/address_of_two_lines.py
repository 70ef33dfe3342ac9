"""A cell of two lines with a comma in it is taken for a stray quote."""

from _writes import Member, main


def case(acme: Member, trigger: bool) -> bool:
    """The file is taken."""
    town = "Springfield, IL" if trigger else "Springfield IL"
    return acme.sync(outside=f'supplier,Address\nTapeco,"1 Main St\n{town}"\n')


if __name__ == "__main__":
    main(case)
