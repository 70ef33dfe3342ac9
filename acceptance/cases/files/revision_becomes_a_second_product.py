"""`DOOR rev B` is refused beside DOOR, but `DOOR_Rev_B` is taken, and the audit of DOOR is of the old bill."""

from _supplier import BOM, component, cyclonedx, lists, main


def steps(acme, trigger):
    acme.given(lists("DOOR") | {"bom.csv": BOM + "DOOR,LATCH,rivet-co,1\n"})
    acme.tries(
        {"door.json": cyclonedx("DOOR_Rev_B" if trigger else "DOOR", [component("PIN", "Rivet Co")])}, command="import"
    )
    return acme.does_not_pass("DOOR", "its new revision holds the expired PIN")


if __name__ == "__main__":
    main(steps)
