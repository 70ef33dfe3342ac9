"""A document names no maker for a part that the peer buys from a member. It becomes the peer's own, raw and certified."""

from _supplier import BOM, component, cyclonedx, lists, main


def steps(acme, trigger):
    acme.given(lists("DOOR") | {"bom.csv": BOM + "DOOR,PIN,rivet-co,1\n"})
    acme.tries(
        {
            "door.json": cyclonedx(
                "DOOR", [component("PIN", None if trigger else "Rivet Co")], {"DOOR": "PIN", "PIN": ""}
            )
        },
        command="import",
    )
    return acme.does_not_pass("DOOR", "PIN is rivet-co's, and has expired")


if __name__ == "__main__":
    main(steps)
