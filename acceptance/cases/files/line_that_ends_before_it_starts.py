"""A spreadsheet has made 1940 of the year 40. The line now ends before it starts, and is taken for one that has ended."""

from _supplier import lists, main


def steps(acme, trigger):
    acme.tries(
        lists("DOOR")
        | {
            "bom.csv": "assembly,part,supplier,quantity,From,Thru\nDOOR,LATCH,rivet-co,1,3/15/2024,\n"
            f"DOOR,PIN,rivet-co,2,3/15/2024,12/31/{1940 if trigger else 2040}\n",
            "erp.conf": 'dates = "M/d/yyyy"\nbom { columns { valid_from = From, valid_to = Thru } }',
        }
    )
    return acme.does_not_pass("DOOR", "the line of the expired PIN can't have ended 84 years before it began")


if __name__ == "__main__":
    main(steps)
