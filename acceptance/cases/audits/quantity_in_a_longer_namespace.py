"""A quantity's property is acme:erp:quantity. Control: erp:quantity."""

import json

from _week import Week, main


def case(w: Week, trigger: bool) -> bool:
    """the import is refused, or DOOR needs 12 of PIN."""
    quantity = {"name": "acme:erp:quantity" if trigger else "erp:quantity", "value": "12"}
    document = {
        "bomFormat": "CycloneDX",
        "specVersion": "1.6",
        "metadata": {"component": {"name": "DOOR"}},
        "components": [{"name": "PIN", "bom-ref": "pin", "properties": [quantity]}],
        "compositions": [{"aggregate": "complete", "assemblies": ["pin"]}],
    }
    done = w.run("acme", "import", w.file("door.json", json.dumps(document)))
    return done.returncode == 2 or [row["Quantity"] for row in w.form("quantities", "DOOR")[1]] == ["12"]


main(case)
