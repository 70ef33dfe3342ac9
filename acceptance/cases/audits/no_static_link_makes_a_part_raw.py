"""An SPDX document says that GEARBOX has no static link. Control: it says nothing of it."""

import json

from _week import Week, main, site


def case(w: Week, trigger: bool) -> bool:
    """DOOR does not pass, since nothing says what is in GEARBOX."""
    links = [("DOCUMENT", "DESCRIBES", "SPDXRef-DOOR"), ("DOOR", "CONTAINS", "SPDXRef-GEARBOX")]
    links += [("GEARBOX", "STATIC_LINK", "NONE")] if trigger else []
    document = {
        "spdxVersion": "SPDX-2.3",
        "SPDXID": "SPDXRef-DOCUMENT",
        "packages": [{"SPDXID": f"SPDXRef-{name}", "name": name} for name in ("DOOR", "GEARBOX")],
        "relationships": [
            {"spdxElementId": f"SPDXRef-{start}", "relationshipType": kind, "relatedSpdxElement": end}
            for start, kind, end in links
        ],
    }
    w.sync("acme", site_certificate=[site("acme")])
    w.run("acme", "import", w.file("door.json", json.dumps(document)), must=True)
    return w.audit("DOOR") == 6


main(case)
