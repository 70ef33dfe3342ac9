"""PIN is a TEST_DEPENDENCY_OF its own test. Control: a DEPENDENCY_OF it."""

import json

from _week import Week, main, site


def case(w: Week, trigger: bool) -> bool:
    """DOOR does not pass, since PIN is a non-member's."""
    w.sync("acme", part=["LEAF"], raw=["LEAF"], site_certificate=[site("acme")])
    makers = {"DOOR": "Acme", "LEAF": "Acme", "TEST": "Acme", "PIN": "Pinco"}
    links = [
        ("DOCUMENT", "DESCRIBES", "DOOR"),
        ("TEST", "TEST_OF", "PIN"),
        ("PIN", "TEST_DEPENDENCY_OF" if trigger else "DEPENDENCY_OF", "TEST"),
    ]
    document = {
        "spdxVersion": "SPDX-2.3",
        "packages": [
            {"SPDXID": f"SPDXRef-{name}", "name": name, "supplier": f"Organization: {maker}"}
            for name, maker in makers.items()
        ],
        "relationships": [
            {"spdxElementId": f"SPDXRef-{one}", "relationshipType": kind, "relatedSpdxElement": f"SPDXRef-{other}"}
            for one, kind, other in links
        ],
    }
    w.run("acme", "import", w.file("door.json", json.dumps(document)))
    return w.audit("DOOR") == 6


main(case)
