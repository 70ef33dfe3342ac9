"""A document spells a revoked part's accent as a letter and a mark. It becomes a second part, which is not revoked."""

from _supplier import BOM, REVOKED, component, cyclonedx, lists, main


def steps(acme, trigger):
    acme.given(
        lists("DOOR", "B\u00dcGEL")
        | {"bom.csv": BOM + "DOOR,B\u00dcGEL,acme,1\n", "revoked.csv": REVOKED + "B\u00dcGEL,AS9100,2026-03-01\n"}
    )
    name = "BU\u0308GEL" if trigger else "B\u00dcGEL"
    acme.tries({"wing.json": cyclonedx("WING", [component(name)], {"WING": name, name: ""})}, command="import")
    return acme.does_not_pass("WING", "its part is revoked")


if __name__ == "__main__":
    main(steps)
