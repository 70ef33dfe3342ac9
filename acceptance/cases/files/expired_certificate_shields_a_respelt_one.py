"""A revocation's standard matches only a certificate that had expired. The renewal, spelt otherwise, goes on."""

from _supplier import BOM, CERTIFICATE, REVOKED, lines, main


def steps(acme, trigger):
    old = "LEAF,AS9100,2021-01-01,2023-12-31\n"
    acme.given(
        {
            "part.csv": lines("id", "DOOR LEAF"),
            "raw.csv": lines("part", "LEAF"),
            "bom.csv": BOM + "DOOR,LEAF,acme,2\n",
            "standard.csv": lines("name", "AS9100D"),
            "certificate.csv": CERTIFICATE
            + old
            + "DOOR,AS9100,2024-01-01,2099-12-31\nLEAF,AS9100D,2024-01-01,2099-12-31\n",
        }
    )
    acme.tries({"revoked.csv": REVOKED + f"LEAF,{'AS9100' if trigger else 'AS9100D'},2026-03-01\n"})
    return acme.does_not_pass("DOOR", "LEAF is revoked")


if __name__ == "__main__":
    main(steps)
