"""An SPDX package is left out if its test uses it through a file or a helper."""

import json

from _writes import Member, main, need, site


def case(acme: Member, trigger: bool) -> bool:
    """DOOR does not pass."""
    acme.given(site_certificate=[site("acme")])
    links = ["DOCUMENT DESCRIBES DOOR", "DOOR CONTAINS LATCH", "RIG TEST_OF PIN", "RIG CONTAINS file"]
    links.append("file STATIC_LINK PIN" if trigger else "RIG STATIC_LINK PIN")
    makers = {"DOOR": "acme", "RIG": "acme", "LATCH": "rivet-co", "PIN": "rivet-co"}
    document = {
        "spdxVersion": "SPDX-2.3",
        "packages": [
            {"SPDXID": f"SPDXRef-{name}", "name": name, "supplier": f"Organization: {maker}"}
            for name, maker in makers.items()
        ],
        "files": [{"SPDXID": "SPDXRef-file"}],
        "relationships": [
            {"spdxElementId": f"SPDXRef-{one}", "relationshipType": kind, "relatedSpdxElement": f"SPDXRef-{other}"}
            for one, kind, other in map(str.split, links)
        ],
    }
    need(acme.command("import", *acme.files({"door.json": json.dumps(document)})), "the import was refused")
    return not acme.passes("DOOR")


if __name__ == "__main__":
    main(case)
