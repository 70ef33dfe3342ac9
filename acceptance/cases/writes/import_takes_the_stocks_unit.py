"""B3426: a document has 2 kg and 500 g of resin, and gives the stock's unit too. The total is 502.

The stock's unit is even named by --ignore-property. With --control the document lacks that property.
"""

import json

from audits._week import main, need, site


def resin(reference, quantity, unit, trigger):
    properties = {"cdx:device:quantity": quantity, "erp:unit": unit} | ({"erp:stock:uom": "kg"} if trigger else {})
    return {
        "type": "device",
        "bom-ref": reference,
        "name": "RESIN",
        "manufacturer": {"name": "smelt"},
        "properties": [{"name": name, "value": value} for name, value in properties.items()],
    }


def case(week, trigger):
    """The import is refused for its two units, or the total is not 502."""
    week.sync("smelt", part=["RESIN"], raw=["RESIN"], site_certificate=[site("smelt")])
    panel = {"type": "device", "name": "PANEL", "components": [resin("b", "500", "g", trigger)]}
    document = {
        "bomFormat": "CycloneDX",
        "specVersion": "1.6",
        "metadata": {"component": {"type": "device", "name": "DOOR"}},
        "components": [resin("a", "2", "kg", trigger), panel],
    }
    done = week.run(
        "acme", "import", week.file("door.json", json.dumps(document)), "--ignore-property", "erp:stock:uom"
    )
    if done.returncode:
        need(done.returncode == 2 and "unit" in done.stderr, "it is refused for another reason")
        return True
    _, rows = week.form("quantities", "DOOR")
    return not any(row["Quantity"].startswith("502") for row in rows)


main(case)
