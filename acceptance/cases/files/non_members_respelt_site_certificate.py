"""A non-member's site certificate comes back with its standard spelt otherwise, and escapes a part's revocation."""

from _supplier import BOM, REVOKED, lines, lists, main, sites


def steps(acme, trigger):
    acme.given(
        lists("DOOR")
        | {
            "outside.csv": lines("supplier", "Forge"),
            "standard.csv": lines("name", "AS9100D"),
            "site_certificate.csv": sites("acme,AS9100", "Forge,AS9100"),
            "bom.csv": BOM + "DOOR,PLATE,Forge,1\n",
            "revoked.csv": REVOKED + "PLATE,AS9100,2026-03-01\n",
        }
    )
    acme.tries({"site_certificate.csv": sites("acme,AS9100", "Forge,AS9100D" if trigger else "Forge,EN 9100")})
    return acme.does_not_pass("DOOR", "PLATE is revoked")


if __name__ == "__main__":
    main(steps)
