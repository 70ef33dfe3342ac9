"""What is nested in a non-member's part becomes the peer's own, if that part names a `publisher` and no `supplier`.

Only PANEL is waived. The control names Stickwell as its supplier.
"""

from _supplier import component, cyclonedx, lists, main


def steps(acme, trigger):
    acme.given(
        lists("DOOR") | {"waiver.csv": "part,maker,reason,by,until\nPANEL,Stickwell,Inspected,Quality,2099-12-31\n"}
    )
    maker = {"publisher": "Stickwell"} if trigger else {"supplier": {"name": "Stickwell"}}
    panel = component("PANEL", None, component("RESIN"), **maker)
    acme.tries({"door.json": cyclonedx("DOOR", [panel], {"RESIN": ""})}, command="import")
    return acme.does_not_pass("DOOR", "RESIN has the maker of what it is nested in, and no certificate or waiver")


if __name__ == "__main__":
    main(steps)
