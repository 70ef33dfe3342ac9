"""A title of labels above two columns is refused."""

from _writes import Member, main


def case(acme: Member, trigger: bool) -> bool:
    """The file is taken."""
    title = "Report:,Item master\nDate:,2027-01-05\n" + ("" if trigger else "\n")
    return acme.sync(part=title + "id,Description\nB-1,Bolt\nN-1,Nut\n")


if __name__ == "__main__":
    main(case)
