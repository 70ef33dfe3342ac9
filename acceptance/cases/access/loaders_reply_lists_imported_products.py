"""A loader that knows one part number gets the numbers of the imported products, from the samples of a dry run.

In the control, the same products came from files.
"""

import json
import tempfile
from pathlib import Path

from _members import CONTROL, conclude, each, members, new_token, reply
from common import peerlog

SECRET = ["DRONE-X1", "JET-NEXT"]


def document(product):
    bar = {"type": "device", "name": "BAR", "bom-ref": "BAR", "manufacturer": {"name": "mill"}}
    return {
        "bomFormat": "CycloneDX",
        "specVersion": "1.6",
        "version": 1,
        "components": [bar],
        "metadata": {"component": {"type": "device", "name": product, "bom-ref": product}},
        "dependencies": [{"ref": product, "dependsOn": ["BAR"]}],
    }


def case():
    with members("acme", "mill") as cluster, tempfile.TemporaryDirectory() as folder:
        for product in SECRET:
            if CONTROL:
                cluster.write("acme", {"part": each(product), "bom": [[product, "BAR", "mill", 1]]})
            else:
                file = Path(folder) / f"{product}.json"
                file.write_text(json.dumps(document(product)))
                peerlog("import", "--cluster", cluster.folder, "--at", "acme", file)
        cluster.write("acme", {"part": each("SHIM"), "raw": each("SHIM")})
        loader = new_token(cluster, "acme", "erp", "loader")
        wrong = []
        for method in ("POST", "PUT"):
            status, text = reply(
                cluster, "acme", method, "/facts/product?dry_run=true", "id\nSHIM\n", "text/csv", token=loader
            )
            if status not in (200, 400):
                raise RuntimeError(text)
            if any(product in text for product in SECRET):
                wrong.append(f"{method} /facts/product, with only SHIM, gives the loader {text.strip()}")
        return wrong


conclude(case)
