"""The column of suppliers is called Supplier Name. With a default for blanks, every bought part becomes the buyer's own."""

from _supplier import lists, main


def steps(acme, trigger):
    acme.tries(
        lists("DOOR", "LEAF PIN")
        | {
            "bom.csv": f"assembly,part,{'Supplier Name' if trigger else 'Supplier'},quantity\nDOOR,LEAF,,1\nDOOR,PIN,rivet-co,2\n",
            "erp.conf": "bom { defaults { supplier = self } }",
        }
    )
    return acme.does_not_pass("DOOR", "PIN is rivet-co's, and has expired")


if __name__ == "__main__":
    main(steps)
