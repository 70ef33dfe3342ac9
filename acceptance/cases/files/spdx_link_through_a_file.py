"""The product's own file links a package. That link is dropped, so the package passes for the inside of a member's part."""

from _supplier import main, package, sites, spdx


def steps(acme, trigger):
    acme.given({"site_certificate.csv": sites("acme,AS9100")})
    acme.tries(
        {
            "door.json": spdx(
                [package("DOOR"), package("LATCH", "Rivet Co"), package("zip", "Forge")],
                "DOOR CONTAINS LATCH",
                "LATCH DEPENDS_ON zip",
                "DOOR CONTAINS main",
                f"{'main' if trigger else 'DOOR'} STATIC_LINK zip",
                files=[{"SPDXID": "SPDXRef-main", "fileName": "./main.elf"}],
            )
        },
        command="import",
    )
    return acme.does_not_pass("DOOR", "its own program links a non-member's package")


if __name__ == "__main__":
    main(steps)
