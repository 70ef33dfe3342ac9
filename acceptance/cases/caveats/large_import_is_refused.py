#!/usr/bin/env python3
"""An upload has 201 files, and an import 300,000 components. The control has a tenth of each."""

import json

from _caveats import Site, main


def case(trigger):
    with Site(("acme",)) as w:
        w.up()
        w.standard("acme")
        files = "".join(
            f'--b\r\nContent-Disposition: form-data; name="file"; filename="part-{number}.csv"\r\n\r\nid\nQ-{number}\n\r\n'
            for number in range(201 if trigger else 20)
        )
        files += (
            '--b\r\nContent-Disposition: form-data; name="map"; filename="erp.conf"\r\n\r\npart.file = "part-*.csv"\r\n'
        )
        code, reply = w.call(
            "acme", "POST", "/files?mode=load", files + "--b--\r\n", kind="multipart/form-data; boundary=b"
        )
        print("the files: expected 200; got", code, str(reply)[:200])
        document = {
            "bomFormat": "CycloneDX",
            "specVersion": "1.6",
            "metadata": {"component": {"type": "device", "name": "AIRFRAME"}},
            "components": [
                {"type": "device", "name": f"PART-{number:07}"} for number in range(300000 if trigger else 30000)
            ],
        }
        imported = w.at("acme", "import", w.file("airframe.json", json.dumps(document)))
        if code != 200 or imported.returncode != 0:
            return "an upload is refused for its size"


main(case)
