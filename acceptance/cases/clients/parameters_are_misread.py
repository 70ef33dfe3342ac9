#!/usr/bin/env python3
"""A value of `-p` must arrive as it was typed, with no warning, whatever quotes it has. The control's have none."""

import json

from _clients import CONTROL, SMALL_HEAP, conclude
from cluster import running
from common import peerlog

VALUES = ["3/4 BOLT", "a=b"] if CONTROL else ['3/4" BOLT', '\\"\\""', '"a=b"']


def case() -> str | None:
    with running(["acme"], 2, SMALL_HEAP) as cluster:
        at = ("--cluster", cluster.folder, "--at", "acme")
        wrong = []
        for value in VALUES:
            asked = peerlog("query", *at, "--format", "json", "-p", f"part={value}", "?- X = $part.", must=False)
            if asked.returncode or "picocli" in asked.stderr or json.dumps(value) not in asked.stdout:
                wrong.append(f"-p {value}: {asked.stdout} {asked.stderr}")
            proved = peerlog("why", *at, "--row", f"X={value}", f"?- X = {json.dumps(value)}.", must=False)
            if proved.returncode or "picocli" in proved.stderr:
                wrong.append(f"--row {value}: {proved.stderr}")
        return "\n".join(wrong)


conclude(case)
