"""A certificate counts before its day of issue, if that column has a longer name."""

from _writes import Member, main


def case(acme: Member, trigger: bool) -> bool:
    """The file is refused, or DOOR does not pass."""
    acme.given(part=["DOOR"], raw=["DOOR"])
    return not any(
        acme.sync(certificate=f"part,standard,expires,{column}\nDOOR,AS9100,2099-12-31,{field}\n")
        and acme.passes("DOOR")
        for column, field in ([("Certificate Issue Date", "2090-01-01")] if trigger else [("Issue Date", "2090-01-01")])
    )


if __name__ == "__main__":
    main(case)
