"""The late renewal of a site certificate is refused if a revoked part has a look-alike."""

from _writes import Member, main


def case(acme: Member, trigger: bool) -> bool:
    """The renewal is taken."""
    acme.given(
        part=["DOOR", "BR-10L", "BR-101"],
        bom=["DOOR,BR-10L,acme,1", "DOOR,BR-101,acme,1"],
        revoked=["BR-10L,AS9100,2025-01-01"],
        site_certificate=[f"acme,AS9100,1,Registrar,2024-01-01,{2025 if trigger else 2095}-06-30"],
    )
    return acme.sync(site_certificate=["acme,AS9100,2,Registrar,2025-07-01,2099-12-31"])


if __name__ == "__main__":
    main(case)
