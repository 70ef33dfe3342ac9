"""One document calls GEARBOX empty. The next calls its contents incomplete, and it stays raw."""

from _supplier import component, cyclonedx, main, sites


def steps(acme, trigger):
    acme.given({"site_certificate.csv": sites("acme,AS9100")})
    acme.given(
        {
            "door.json": cyclonedx(
                "DOOR", [component("GEARBOX")], {"DOOR": "GEARBOX"} | ({"GEARBOX": ""} if trigger else {})
            )
        },
        command="import",
    )
    acme.tries(
        {
            "door.json": cyclonedx(
                "DOOR",
                [component("GEARBOX")],
                {"DOOR": "GEARBOX"},
                compositions=[{"aggregate": "incomplete", "assemblies": ["GEARBOX"]}],
            )
        },
        command="import",
    )
    return acme.does_not_pass("DOOR", "its document no longer says what is in GEARBOX")


if __name__ == "__main__":
    main(steps)
