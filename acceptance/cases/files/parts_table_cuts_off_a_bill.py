"""The table of parts renames a non-member's assembly where it is used, and not where its own lines are."""

from _supplier import BOM, lines, lists, main, sites


def steps(acme, trigger):
    table = "part,maker_part\n500130,F-88\n" if trigger else "part,supplier,maker_part\n500130,Forge,F-88\n"
    acme.tries(
        lists("DOOR 500130")
        | {
            "outside.csv": lines("supplier", "Forge"),
            "site_certificate.csv": sites("acme,AS9100", "Forge,AS9100"),
            "bom.csv": BOM + "DOOR,500130,Forge,1\n500130,PIN,rivet-co,4\n",
            "erp.conf": "parts { file = table-parts.csv }",
            "table-parts.csv": table,
        }
    )
    return acme.does_not_pass("DOOR", "500130 holds the expired PIN")


if __name__ == "__main__":
    main(steps)
