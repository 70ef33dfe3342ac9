"""The list of materials has a non-member's part too. Its revocation can then be dropped without --allow-removals."""

from _supplier import BOM, CERTIFICATE, REVOKED, lines, main, sites


def steps(acme, trigger):
    acme.given(
        {
            "part.csv": lines("id", "DOOR PLATE"),
            "bom.csv": BOM + "DOOR,PLATE,Forge,1\n",
            "outside.csv": lines("supplier", "Forge"),
            "certificate.csv": CERTIFICATE + "DOOR,AS9100,2024-01-01,2099-12-31\n",
            "site_certificate.csv": sites("Forge,AS9100"),
            "revoked.csv": REVOKED + "PLATE,AS9100,2026-03-01\n",
        }
    )
    acme.tries({"revoked.csv": REVOKED + ("" if trigger else "PLATE,AS9100,2026-03-01\n")})
    return acme.does_not_pass("DOOR", "PLATE was revoked, and --allow-removals was not given")


if __name__ == "__main__":
    main(steps)
