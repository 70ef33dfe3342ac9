#!/usr/bin/env python3
"""A product is imported and passes. The nightly sync of the ERP's files, which never had it, runs again unchanged.
The control leaves that night out."""

import json

from _caveats import Site, main, need, site_certificate


def case(trigger):
    with Site(("acme",)) as w:
        w.up()
        erp = {
            "part": "id\nDOOR\nPIN\n",
            "raw": "part\nPIN\n",
            "bom": "assembly,part,supplier,quantity\nDOOR,PIN,acme,1\n",
        }
        need(w.sync("acme", **erp).returncode == 0, "the first night failed")
        w.add("acme", site_certificate=site_certificate("acme"))
        document = {
            "bomFormat": "CycloneDX",
            "specVersion": "1.6",
            "metadata": {"component": {"type": "device", "name": "BOARD", "bom-ref": "board"}},
            "components": [{"type": "device", "name": "CHIP", "bom-ref": "chip"}],
            "dependencies": [{"ref": "board", "dependsOn": ["chip"]}, {"ref": "chip", "dependsOn": []}],
        }
        need(w.at("acme", "import", w.file("board.json", json.dumps(document))).returncode == 0, "the import failed")
        need(w.form("acme", "upstream?part=BOARD")["findings"] == 0, "the board does not pass")
        if trigger:
            w.sync("acme", **erp)
        audit = w.at("acme", "audit", "BOARD")
        print("expected the import whole, or wholly gone")
        if audit.returncode != 0 and "CHIP" in audit.stdout:
            return "the bill stayed and its parts went, so a good product now has findings"


main(case)
