"""A component has 40 under `acme:sap:quantity`. Control: under `sap:quantity`."""

import json

from _week import Week, main


def case(w: Week, trigger: bool) -> bool:
    """the line has 40, or the import names the property that it does not read."""
    name = "acme:sap:quantity" if trigger else "sap:quantity"
    document = {
        "bomFormat": "CycloneDX",
        "specVersion": "1.6",
        "metadata": {"component": {"name": "DOOR"}},
        "components": [{"name": "PIN", "supplier": {"name": "Alder"}, "properties": [{"name": name, "value": "40"}]}],
    }
    w.sync("acme", outside=["Alder"])
    done = w.run("acme", "import", w.file("door.json", json.dumps(document)))
    quantities = w.cluster.query("acme", "?- bom(_, _, _, Q).", token="owner").rows
    print(quantities)
    return (40,) in quantities or name in done.stdout + done.stderr


main(case)
