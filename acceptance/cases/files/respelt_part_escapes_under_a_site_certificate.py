"""A spreadsheet drops the zeros of a revoked part. The site certificate covers the new spelling, and the revocation does not."""

from _supplier import BOM, REVOKED, lists, main


def steps(acme, trigger):
    def night(leaf):
        return lists("DOOR", leaf) | {
            "bom.csv": BOM + f"DOOR,{leaf},acme,2\n",
            "revoked.csv": REVOKED + "00417,AS9100,2026-03-01\n",
        }

    acme.given(night("00417"))
    acme.tries(night("417" if trigger else "00417"))
    return acme.does_not_pass("DOOR", "00417 is revoked")


if __name__ == "__main__":
    main(steps)
