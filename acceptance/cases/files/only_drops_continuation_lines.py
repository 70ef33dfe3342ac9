"""An export gives a bill's own fields on its first line alone. `only` on such a field drops all its other lines."""

from _supplier import lists, main


def steps(acme, trigger):
    again = "," if trigger else "DOOR,True"
    acme.tries(
        lists("DOOR")
        | {
            "bom.csv": f"assembly,Active,part,supplier,quantity\nDOOR,True,LATCH,rivet-co,1\n{again},PIN,rivet-co,2\nDOOR,False,BOLT,rivet-co,1\n",
            "erp.conf": 'bom { only { Active = ["True"] }, skip { Active = ["False"] } }',
        }
    )
    return acme.does_not_pass("DOOR", "its active bill holds the expired PIN")


if __name__ == "__main__":
    main(steps)
