"""A one-level document spells a stored assembly otherwise. It becomes a second part, which is raw."""

from _supplier import BOM, component, cyclonedx, lists, main


def steps(acme, trigger):
    acme.given(lists("WING HINGE") | {"bom.csv": BOM + "WING,HINGE,acme,1\nHINGE,PIN,rivet-co,1\n"})
    name = "Hinge" if trigger else "HINGE"
    acme.tries({"door.json": cyclonedx("DOOR", [component(name)], {"DOOR": name, name: ""})}, command="import")
    return acme.does_not_pass("DOOR", "the hinge holds the expired PIN")


if __name__ == "__main__":
    main(steps)
