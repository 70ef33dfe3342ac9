"""An own sub-assembly has null as its manufacturer. Control: the field is left out."""

import json

from _week import Week, main


def case(w: Week, trigger: bool) -> bool:
    """the document is imported."""
    nut = {"name": "NUT", "supplier": {"name": "Alder"}}
    unset = {"manufacturer": None} if trigger else {}
    document = {
        "bomFormat": "CycloneDX",
        "specVersion": "1.6",
        "metadata": {"component": {"name": "DOOR"}},
        "components": [{"name": "RIB", "components": [nut], **unset}],
    }
    return w.run("acme", "import", w.file("door.json", json.dumps(document))).returncode == 0


main(case)
