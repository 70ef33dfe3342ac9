"""A document adds SEAL two levels down in the bought KIT, which is in part.csv. Control: it is not listed there."""

import json

from _week import Week, main, site


def bought(name: str, supplier: str, *contents: dict) -> dict:
    return {"name": name, "supplier": {"name": supplier}, "components": list(contents)}


def case(w: Week, trigger: bool) -> bool:
    """the import is refused, or DOOR fails for SEAL."""
    parts, sites = ["DOOR", *(["KIT"] if trigger else [])], [site("acme"), site("Alder")]
    lines = ["DOOR,KIT,Alder,1", "KIT,GEAR,Alder,1"]
    w.sync("acme", part=parts, outside=["Alder", "Birch"], site_certificate=sites, bom=lines)
    document = {
        "bomFormat": "CycloneDX",
        "specVersion": "1.6",
        "metadata": {"component": {"name": "DOOR"}},
        "components": [bought("KIT", "Alder", bought("GEAR", "Alder", bought("SEAL", "Birch")))],
    }
    return w.run("acme", "import", w.file("door.json", json.dumps(document))).returncode == 2 or w.audit("DOOR") == 6


main(case)
