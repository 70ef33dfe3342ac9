"""`import` takes quadratic time if a document's two topmost components depend on each other. The control lacks that one link."""

import json
import subprocess
import time

from _stress import CONTROL, conclude
from cluster import running
from common import peerlog

COUNT = 30_000
links = [{"ref": f"r{i}", "dependsOn": [f"r{i + 1}"] + ["r0"] * (i == 1 and not CONTROL)} for i in range(COUNT - 1)]
with running(["acme", "beta"], 2, "-Xmx512m") as cluster:
    document = cluster.folder / "top.json"
    document.write_text(
        json.dumps(
            {
                "bomFormat": "CycloneDX",
                "specVersion": "1.5",
                "metadata": {"component": {"name": "TOP"}},
                "components": [{"name": f"P{i}", "bom-ref": f"r{i}"} for i in range(COUNT)],
                "dependencies": links,
            }
        )
    )
    began = time.monotonic()
    try:
        code = peerlog(
            "import", document, "--dry-run", "--cluster", cluster.folder, "--at", "acme", must=False, timeout=30
        ).returncode
    except subprocess.TimeoutExpired:
        code = None
    print(f"the command gave {code} after {time.monotonic() - began:.1f} s")
conclude("a report or a refusal in a few seconds", code not in (0, 2) and "there was none in 30 s")
