"""Two ditto marks in a column of notes, with an empty line between them, swallow the lines in between."""

from _supplier import lists, main


def steps(acme, trigger):
    ditto = '"' if trigger else "same"
    acme.tries(
        lists("DOOR WING")
        | {
            "bom.csv": f"assembly,part,supplier,quantity,Note\nDOOR,LATCH,rivet-co,1,zinc plated\nDOOR,BOLT,rivet-co,4,{ditto}\n"
            f"DOOR,PIN,rivet-co,2,\n\nWING,LATCH,rivet-co,1,black\nWING,BOLT,rivet-co,8,{ditto}\n"
        }
    )
    return acme.does_not_pass("DOOR", "it holds the expired PIN")


if __name__ == "__main__":
    main(steps)
