"""One sync respells a revoked part, and lacks its revocation. The part looks retired, so no flag is needed."""

from _writes import Member, main, site


def case(acme: Member, trigger: bool) -> bool:
    """The part stays revoked, since removals were not allowed."""
    acme.given(
        part=["DOOR", "00417"],
        raw=["00417"],
        bom=["DOOR,00417,acme,1"],
        revoked=["00417,AS9100,2025-03-01"],
        site_certificate=[site("acme")],
    )
    name = "417" if trigger else "00417"
    acme.sync(part=["DOOR", name], raw=[name], bom=[f"DOOR,{name},acme,1"], revoked=[])
    return not acme.passes("DOOR")


if __name__ == "__main__":
    main(case)
