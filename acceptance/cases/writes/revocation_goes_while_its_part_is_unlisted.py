"""A sync drops the revocation of a part that is still used, if part.csv lacks it that night."""

from _writes import Member, main, site


def case(acme: Member, trigger: bool) -> bool:
    """DOOR does not pass."""
    acme.given(
        part=["DOOR", "LEAF"],
        raw=["LEAF"],
        bom=["DOOR,LEAF,acme,1"],
        revoked=["LEAF,AS9100,2025-03-01"],
        site_certificate=[site("acme")],
    )
    acme.sync(part=["DOOR"] if trigger else ["DOOR", "LEAF"], revoked=[])
    acme.sync(part=["DOOR", "LEAF"], revoked=[])
    return not acme.passes("DOOR")


if __name__ == "__main__":
    main(case)
