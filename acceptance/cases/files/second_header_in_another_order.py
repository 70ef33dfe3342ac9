"""Two plants' exports are joined, and their columns differ in order. `only` hides the second header and all below it."""

from _supplier import lists, main


def steps(acme, trigger):
    second = (
        "assembly,part,supplier,quantity,Plant,Use\nDOOR,PIN,rivet-co,2,1100,production\n"
        if trigger
        else "assembly,part,supplier,quantity,Use,Plant\nDOOR,PIN,rivet-co,2,production,1100\n"
    )
    acme.tries(
        lists("DOOR")
        | {
            "bom.csv": "assembly,part,supplier,quantity,Use,Plant\nDOOR,LATCH,rivet-co,1,production,1000\n" + second,
            "erp.conf": "bom { only { Use = production }, ignore = [Plant] }",
        }
    )
    return acme.does_not_pass("DOOR", "it holds the expired PIN")


if __name__ == "__main__":
    main(steps)
