"""One export spells a product in two ways, in its list and in its bill. The audit reads only some of its lines."""

from _supplier import BOM, lines, lists, main


def steps(acme, trigger):
    other = "Door" if trigger else "DOOR"
    acme.tries(
        lists(f"DOOR {other}")
        | {"product.csv": lines("id", "DOOR"), "bom.csv": BOM + f"DOOR,LATCH,rivet-co,1\n{other},PIN,rivet-co,2\n"}
    )
    return acme.does_not_pass(None, "the door holds the expired PIN")


if __name__ == "__main__":
    main(steps)
