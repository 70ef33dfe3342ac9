"""The mapping says windows-1252, and one file is UTF-8 with no mark. Its lines with an accent in `only` are dropped."""

from _supplier import lists, main


def steps(acme, trigger):
    bill = "assembly;part;supplier;quantity;Art\nDOOR;LATCH;rivet-co;1;Serie\nDOOR;PIN;rivet-co;2;Zubehör\n"
    acme.tries(
        lists("DOOR")
        | {
            "bom.csv": bill.encode("utf-8" if trigger else "cp1252"),
            "erp.conf": 'encoding = windows-1252\nbom { only { Art = [Serie, "Zubehör"] } }',
        }
    )
    return acme.does_not_pass("DOOR", "the line of the expired PIN has a value that `only` lists")


if __name__ == "__main__":
    main(steps)
