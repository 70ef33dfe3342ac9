"""A component has its quantity in the property `Menge`. Control: in `quantity`."""

from _supplier import Member, component, cyclonedx, lists, main


def steps(acme: Member, trigger: bool) -> bool:
    acme.given(lists("DOOR"))
    bolt = component("BOLT", "rivet-co", properties={"Menge" if trigger else "quantity": "4"})
    acme.tries({"door.json": cyclonedx("DOOR", [bolt])}, command="import")
    return acme.total_is("DOOR", "BOLT", "4")


if __name__ == "__main__":
    main(steps)
