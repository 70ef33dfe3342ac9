#!/usr/bin/env python3
"""A document does not know who supplies a chip. The importer has a site certificate. The control names a non-member."""

import json

from _caveats import Site, main, need, site_certificate


def case(trigger):
    with Site(("acme",)) as w:
        w.up()
        w.standard("acme")
        w.add("acme", site_certificate=site_certificate("acme"))
        document = {
            "bomFormat": "CycloneDX",
            "specVersion": "1.6",
            "metadata": {"component": {"type": "device", "name": "DOOR", "bom-ref": "door"}},
            "components": [
                {
                    "type": "device",
                    "name": "CHIP",
                    "bom-ref": "chip",
                    "supplier": {"name": "" if trigger else "Stickwell"},
                }
            ],
            "dependencies": [{"ref": "door", "dependsOn": ["chip"]}, {"ref": "chip", "dependsOn": []}],
        }
        imported = w.at("acme", "import", w.file("door.json", json.dumps(document)))
        need(trigger or imported.returncode == 0, "the import failed")
        print("expected: a refused import, or a finding")
        if imported.returncode == 0 and w.at("acme", "audit", "DOOR").returncode == 0:
            return "a chip from an unknown supplier is certified as acme's own"


main(case)
