"""A document gives null as PIN's supplier. Control: an empty name."""

import json

from _week import Week, main, site


def case(w: Week, trigger: bool) -> bool:
    """DOOR does not pass."""
    w.sync("acme", site_certificate=[site("acme")])
    document = {
        "bomFormat": "CycloneDX",
        "specVersion": "1.6",
        "metadata": {"component": {"name": "DOOR"}},
        "components": [{"name": "PIN", "bom-ref": "pin", "supplier": None if trigger else {"name": ""}}],
        "compositions": [{"aggregate": "complete", "assemblies": ["pin"]}],
    }
    w.run("acme", "import", w.file("door.json", json.dumps(document)))
    return w.audit("DOOR") == 6


main(case)
