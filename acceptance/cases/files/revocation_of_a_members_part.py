"""A buyer revokes a part that it buys from a member. That ends nothing, and is taken once any non-member is vouched for."""

from _supplier import BOM, REVOKED, lines, lists, main, sites


def steps(acme, trigger):
    acme.given(
        lists("DOOR")
        | {
            "outside.csv": lines("supplier", "Forge"),
            "site_certificate.csv": sites("acme,AS9100", "Forge,AS9100"),
            "bom.csv": BOM + f"DOOR,LATCH,{'rivet-co' if trigger else 'Forge'},1\nDOOR,PLATE,Forge,1\n",
        }
    )
    acme.tries({"revoked.csv": REVOKED + "LATCH,AS9100,2026-03-01\n"})
    return acme.does_not_pass("DOOR", "LATCH is revoked")


if __name__ == "__main__":
    main(steps)
