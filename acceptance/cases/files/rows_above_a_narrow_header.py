"""A list of products was sorted with its header. The rows above the header go without a word."""

from _supplier import BOM, lists, main


def steps(acme, trigger):
    acme.tries(
        lists("DOOR WING")
        | {
            "bom.csv": BOM + "DOOR,PIN,rivet-co,1\nWING,BOLT,rivet-co,9\n",
            "product.csv": "DOOR\nid\nWING\n" if trigger else "id\nDOOR\nWING\n",
        }
    )
    return acme.does_not_pass(None, "the product DOOR holds the expired PIN")


if __name__ == "__main__":
    main(steps)
