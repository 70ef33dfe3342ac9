"""A revision calls HINGE's contents unknown, and lists none. Control: it lists the old ones."""

import json

from _week import Week, main, site


def case(w: Week, trigger: bool) -> bool:
    """the revision is refused, or DOOR fails."""
    w.sync("acme", part=["LEAF"], raw=["LEAF"], site_certificate=[site("acme")])
    hinge = {"name": "HINGE", "version": "1", "bom-ref": "hinge", "components": [{"name": "LEAF"}]}
    door = {
        "bomFormat": "CycloneDX",
        "specVersion": "1.6",
        "metadata": {"component": {"name": "DOOR"}},
        "components": [hinge],
    }
    w.run("acme", "import", w.file("door.json", json.dumps(door)), must=True)
    hinge["version"] = "2"
    door["compositions"] = [{"aggregate": "unknown", "assemblies": ["hinge"]}]
    if trigger:
        del hinge["components"]
    done = w.run("acme", "import", w.file("door.json", json.dumps(door)))
    return done.returncode == 2 or w.audit("DOOR") == 6


main(case)
