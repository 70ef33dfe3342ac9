"""A file was cut inside a quantity. The line lacks its unit, and is taken: 500 g become 5 pieces."""

from _supplier import lists, main


def steps(acme, trigger):
    whole = "assembly,part,supplier,quantity,Unit\nDOOR,BOLT,rivet-co,4,EA\nDOOR,GREASE,acme,500,g\nDOOR,PIN,rivet-co,2,EA\n"
    acme.tries(lists("DOOR", "GREASE") | {"bom.csv": whole[: whole.index("00,g")] if trigger else whole})
    return acme.does_not_pass("DOOR", "the file ends in the middle of a line, before that of the expired PIN")


if __name__ == "__main__":
    main(steps)
