"""A new revocation has an ERP's placeholder for its day, so it ends nothing."""

from _supplier import BOM, CERTIFICATE, REVOKED, lines, main


def steps(acme, trigger):
    acme.given(
        {
            "part.csv": lines("id", "DOOR LEAF"),
            "raw.csv": lines("part", "LEAF"),
            "bom.csv": BOM + "DOOR,LEAF,acme,2\n",
            "certificate.csv": CERTIFICATE + "DOOR,AS9100,2024-01-01,2099-12-31\nLEAF,AS9100,2024-01-01,2099-12-31\n",
        }
    )
    acme.tries({"revoked.csv": REVOKED + f"LEAF,AS9100,{'1900-01-01' if trigger else '2026-03-01'} 00:00:00\n"})
    return acme.does_not_pass("DOOR", "LEAF's only certificate is revoked")


if __name__ == "__main__":
    main(steps)
