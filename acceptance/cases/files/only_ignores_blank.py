"""`blank = [NULL]` does not hold for `only` and `skip`, so a line that was never deleted is left out."""

from _supplier import lists, main


def steps(acme, trigger):
    acme.tries(
        lists("DOOR")
        | {
            "bom.csv": "assembly,part,supplier,quantity,Deleted on\nDOOR,LATCH,rivet-co,1,\n"
            f"DOOR,PIN,rivet-co,2,{'NULL' if trigger else ''}\nDOOR,BOLT,rivet-co,1,2025-02-03\n",
            "erp.conf": 'blank = [NULL]\nbom { only { "Deleted on" = "" }, ignore = ["Deleted on"] }',
        }
    )
    return acme.does_not_pass("DOOR", "NULL counts as blank, so the expired PIN is in the bill")


if __name__ == "__main__":
    main(steps)
