"""An indented bill gives its base quantity once, on the product's line. `columns.per` reads it and drops it."""

from _supplier import lists, main


def steps(acme, trigger):
    acme.tries(
        lists("DOOR")
        | {
            "bom.csv": f"Level,part,supplier,quantity,Base quantity\n0,DOOR,,,100\n1,BOLT,rivet-co,400,{'' if trigger else 100}\n",
            "erp.conf": 'bom { columns { level = Level, per = "Base quantity" } }',
        }
    )
    return acme.total_is("DOOR", "BOLT", "4")


if __name__ == "__main__":
    main(steps)
