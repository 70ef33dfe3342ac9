"""A line stands twice with two quantities, and the mapping says nothing of repeats. Both count."""

from _supplier import BOM, lists, main


def steps(acme, trigger):
    acme.tries(
        lists("DOOR")
        | {"bom.csv": BOM + "DOOR,BOLT,rivet-co,6\n"}
        | ({"bom.old.csv": BOM + "DOOR,BOLT,rivet-co,4\n"} if trigger else {})
    )
    return acme.total_is("DOOR", "BOLT", "6")


if __name__ == "__main__":
    main(steps)
