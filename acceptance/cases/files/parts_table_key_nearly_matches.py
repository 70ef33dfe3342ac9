"""The table of parts was kept in a spreadsheet, which dropped a key's zeros. The bought part becomes the buyer's own."""

from _supplier import lists, main


def steps(acme, trigger):
    acme.tries(
        lists("DOOR", "00500120")
        | {
            "bom.csv": "assembly,part,quantity\nDOOR,00500120,2\n",
            "erp.conf": "bom { defaults { supplier = self } }\nparts { file = table-parts.csv }",
            "table-parts.csv": f"part,supplier,maker_part\n{'500120' if trigger else '00500120'},rivet-co,PIN\n",
        }
    )
    return acme.does_not_pass("DOOR", "00500120 is rivet-co's expired PIN")


if __name__ == "__main__":
    main(steps)
