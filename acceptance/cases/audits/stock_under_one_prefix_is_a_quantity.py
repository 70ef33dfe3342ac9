"""A component has `stock:quantity`. Control: `erp:stock:quantity`."""

import json

from _week import Week, main


def case(w: Week, trigger: bool) -> bool:
    """the stock is not stored as the quantity of a line."""
    stock = {"name": "stock:quantity" if trigger else "erp:stock:quantity", "value": "5000"}
    document = {
        "bomFormat": "CycloneDX",
        "specVersion": "1.6",
        "metadata": {"component": {"name": "DOOR"}},
        "components": [{"name": "PIN", "supplier": {"name": "Alder"}, "properties": [stock]}],
    }
    w.sync("acme", outside=["Alder"])
    w.run("acme", "import", w.file("door.json", json.dumps(document)))
    return (5000,) not in w.cluster.query("acme", "?- bom(_, _, _, Q).", token="owner").rows


main(case)
