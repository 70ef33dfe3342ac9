"""Two of the buyer's numbers have one maker's number, and `repeated = one` takes their lines for a repeat.

In the control the two have different maker's numbers.
"""

from _supplier import BOM, lists, main


def steps(acme, trigger):
    acme.tries(
        lists("DOOR")
        | {
            "bom.csv": BOM + "DOOR,500120,rivet-co,4\nDOOR,500121,rivet-co,4\n",
            "table-parts.csv": f"part,maker_part\n500120,BOLT\n500121,{'BOLT' if trigger else 'LATCH'}\n",
            "erp.conf": 'parts.file = "table-parts.csv"\nbom.repeated = one\n',
        }
    )
    return acme.total_is("DOOR", "BOLT", "8" if trigger else "4")


if __name__ == "__main__":
    main(steps)
