"""A line gets its unit in bom_unit, and its document comes again. Control: it gets none."""

import json

from _week import Week, main


def case(w: Week, trigger: bool) -> bool:
    """the same document is imported again."""
    document = {
        "bomFormat": "CycloneDX",
        "specVersion": "1.6",
        "metadata": {"component": {"name": "DOOR"}},
        "components": [{"name": "GLUE", "supplier": {"name": "Alder"}}],
    }
    door = w.file("door.json", json.dumps(document))
    w.run("acme", "import", door, must=True)
    if trigger:
        w.cluster.write("acme", add={"bom_unit": [["DOOR", "GLUE", "Alder", "g"]]})
    return w.run("acme", "import", door).returncode == 0


main(case)
