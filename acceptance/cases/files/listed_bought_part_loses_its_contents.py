"""The list of materials has a non-member's part too. An import then leaves out what is inside that part."""

from _supplier import BOM, component, cyclonedx, lines, lists, main, sites


def steps(acme, trigger):
    acme.given(
        lists("DOOR HINGE" if trigger else "DOOR")
        | {
            "site_certificate.csv": sites("acme,AS9100", "Forge,AS9100"),
            "outside.csv": lines("supplier", "Forge"),
            "bom.csv": BOM + "DOOR,HINGE,Forge,1\n",
        }
    )
    acme.tries(
        {"door.json": cyclonedx("DOOR", [component("HINGE", "Forge", component("PIN", "Rivet Co"))])}, command="import"
    )
    return acme.does_not_pass("DOOR", "HINGE holds the expired PIN")


if __name__ == "__main__":
    main(steps)
