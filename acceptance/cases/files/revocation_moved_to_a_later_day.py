"""A sync replaces a revocation that counts with one of a day still to come, and the certificate holds again."""

from _supplier import BOM, CERTIFICATE, REVOKED, lines, main


def steps(acme, trigger):
    acme.given(
        {
            "part.csv": lines("id", "DOOR LEAF"),
            "raw.csv": lines("part", "LEAF"),
            "bom.csv": BOM + "DOOR,LEAF,acme,2\n",
            "certificate.csv": CERTIFICATE + "DOOR,AS9100,2024-01-01,2099-12-31\nLEAF,AS9100,2024-01-01,2099-12-31\n",
            "revoked.csv": REVOKED + "LEAF,AS9100,2026-03-01\n",
        }
    )
    acme.tries({"revoked.csv": REVOKED + f"LEAF,AS9100,{'2062-03-01' if trigger else '2026-03-02'}\n"})
    return acme.does_not_pass("DOOR", "LEAF was revoked in 2026, and --allow-removals was not given")


if __name__ == "__main__":
    main(steps)
