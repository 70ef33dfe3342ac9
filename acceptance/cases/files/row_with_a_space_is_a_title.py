"""A product was typed above the header. Like the others, it has a space in its name."""

from _supplier import BOM, lines, main, sites


def steps(acme, trigger):
    names = ["DOOR ASSY", "WING ASSY", "FLAP ASSY"]
    acme.tries(
        {
            "part.csv": lines("id", names),
            "site_certificate.csv": sites("acme,AS9100"),
            "bom.csv": BOM + "DOOR ASSY,PIN,rivet-co,1\nWING ASSY,BOLT,rivet-co,9\nFLAP ASSY,BOLT,rivet-co,2\n",
            "product.csv": lines(names[0], ["id", *names[1:]]) if trigger else lines("id", names),
        }
    )
    return acme.does_not_pass(None, "the door holds the expired PIN")


if __name__ == "__main__":
    main(steps)
