"""A revocation names the standard of a certificate that expired years before its day."""

from _writes import Member, certificate, main


def case(acme: Member, trigger: bool) -> bool:
    """A refusal, or an audit that does not pass."""
    acme.given(
        part=["LEAF"],
        raw=["LEAF"],
        certificate=[certificate("LEAF"), *["LEAF,ISO 9001,2021-01-01,2018-01-01"] * trigger],
    )
    return not (acme.load(revoked=["LEAF,ISO 9001,2025-03-01"]) and acme.passes("LEAF"))


if __name__ == "__main__":
    main(case)
