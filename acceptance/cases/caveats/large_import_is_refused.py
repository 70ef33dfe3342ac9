#!/usr/bin/env python3
"""An import has a million lines, and its node a heap of 512 MiB. The control has 30,000."""

import json

import cluster
from _caveats import main


def case(trigger: bool) -> str | None:
    bill = [[f"PART-{number:07}", "beta", 1] for number in range(1_000_000 if trigger else 30_000)]
    document = {"products": [{"id": "AIRFRAME", "parts": [{"id": "AIRFRAME", "maker": "acme", "bill": bill}]}]}
    with cluster.running(["acme", "beta"], 2, "-Xmx512m") as nodes:
        try:
            nodes.call("acme", "POST", "/import", json.dumps(document).encode())
        except cluster.Refused as refusal:
            return f"an import is refused for its size: {refusal}"
    return None


main(case)
