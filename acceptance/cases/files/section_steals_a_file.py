"""A second section names bom.csv. The file then no longer fills its own relation, though that has a section."""

from _supplier import lists, main


def steps(acme, trigger):
    def night(bill, more):
        return {
            "bom.csv": "Parent,part,supplier,quantity\n" + bill,
            "erp.conf": "bom { columns { assembly = Parent } }\n" + more,
        }

    acme.given(lists("DOOR") | night("DOOR,LATCH,rivet-co,1\n", ""))
    acme.tries(
        night(
            "DOOR,LATCH,rivet-co,1\nDOOR,PIN,rivet-co,2\n",
            "part { file = bom.csv, columns { id = Parent }, ignore = [part, supplier, quantity] }\n"
            + ("" if trigger else "bom.file = bom.csv"),
        )
    )
    return acme.does_not_pass("DOOR", "tonight's bom.csv holds the expired PIN")


if __name__ == "__main__":
    main(steps)
