"""DOOR moves from the files to a document, and its bought KIT is in part.csv. Control: it is not listed there."""

import json

from _week import Week, main, site


def case(w: Week, trigger: bool) -> bool:
    """DOOR still fails for the SEAL that its document puts in KIT."""
    parts = ["DOOR", "WING", *(["KIT"] if trigger else [])]
    wing = ["WING,PIN,Alder,1"]
    lines = ["DOOR,KIT,Alder,1", "KIT,SEAL,Birch,1", *wing]
    w.sync("acme", part=parts, outside=["Alder", "Birch"], site_certificate=[site("acme"), site("Alder")], bom=lines)
    seal = {"name": "SEAL", "supplier": {"name": "Birch"}}
    document = {
        "bomFormat": "CycloneDX",
        "specVersion": "1.6",
        "metadata": {"component": {"name": "DOOR"}},
        "components": [{"name": "KIT", "supplier": {"name": "Alder"}, "components": [seal]}],
    }
    if w.run("acme", "import", w.file("door.json", json.dumps(document))).returncode == 0:
        w.sync("acme", bom=wing, must=False)
    return w.audit("DOOR") == 6


main(case)
