"""A column of revisions or countries is taken for one of flags."""

from _writes import Member, main


def case(acme: Member, trigger: bool) -> bool:
    """The file is taken."""
    countries = ["DE", "NO", "SI" if trigger else "IT", "FR"]
    return acme.sync(
        certificate="part,standard,expires,Country\n"
        + "".join(f"P-{each},AS9100,2099-12-31,{each}\n" for each in countries)
    )


if __name__ == "__main__":
    main(case)
