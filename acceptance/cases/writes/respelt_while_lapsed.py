"""A site certificate's standard is respelt while it has lapsed. Its renewal escapes a revocation."""

from _writes import Member, main


def case(acme: Member, trigger: bool) -> bool:
    """LEAF is revoked, so DOOR does not pass."""
    standard = "AS9100D" if trigger else "AS9100"
    acme.given(
        part=["DOOR", "LEAF"],
        raw=["LEAF"],
        bom=["DOOR,LEAF,acme,1"],
        standard=["AS9100D"],
        revoked=["LEAF,AS9100,2025-03-01"],
        site_certificate=["acme,AS9100,1,Registrar,2022-01-01,2025-06-30"],
    )
    acme.sync(site_certificate=[f"acme,{standard},1,Registrar,2022-01-01,2025-06-30"])
    acme.sync(site_certificate=[f"acme,{standard},2,Registrar,2025-07-01,2099-12-31"])
    return not acme.passes("DOOR")


if __name__ == "__main__":
    main(case)
