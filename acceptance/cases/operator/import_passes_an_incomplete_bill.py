#!/usr/bin/env python3
"""docs/command-line.md: "A bill of yours that the document's `compositions` call incomplete or unknown is refused unless you give `--force`,
since an audit would take it for whole."

That holds only if the composition names the product by a bare bom-ref. One that names it by a BOM-Link, or that names nothing and so
speaks of the whole document, is ignored. The partial bill replaces the whole one, and the audit then passes a product with an expired part.
"""

import json
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import default_launcher, running


def peerlog(*arguments, must=True, timeout=120, **options):
    """Runs the command line. With `must`, a failure means that the case could not be set up."""
    done = subprocess.run([default_launcher(), *map(str, arguments)], capture_output=True, text=True, timeout=timeout, **options)
    if must and done.returncode != 0:
        raise RuntimeError(f"peerlog {' '.join(map(str, arguments))} gave {done.returncode}: {done.stderr}")
    return done


def standard_rules(cluster, *peers):
    rules = peerlog("rules", "standard").stdout
    for peer in peers:
        cluster.put_rules(peer, rules)


SERIAL = "3e671687-395b-41f5-a30f-a58921a69b79"


def main():
    with running(["acme"], 2) as cluster:
        at = ("--cluster", cluster.folder, "--at", "acme")
        standard_rules(cluster, "acme")
        passed = []
        for composition in ({"assemblies": ["pump"]}, {"assemblies": [f"urn:cdx:{SERIAL}/1#pump"]}, {}):
            cluster.write("acme", add={
                "part": [["PUMP"], ["SHAFT"], ["SEAL"]], "raw": [["SHAFT"], ["SEAL"]],
                "bom": [["PUMP", "SHAFT", "acme", 1], ["PUMP", "SEAL", "acme", 1]],
                "certificate": [["PUMP", "AS9100", "2099-01-01"], ["SHAFT", "AS9100", "2099-01-01"], ["SEAL", "AS9100", "2020-01-01"]]})
            file = cluster.folder / "bom.json"
            file.write_text(json.dumps({
                "bomFormat": "CycloneDX", "specVersion": "1.5", "serialNumber": f"urn:uuid:{SERIAL}", "version": 1,
                "metadata": {"component": {"type": "device", "name": "PUMP", "bom-ref": "pump"}},
                "components": [{"type": "device", "name": "SHAFT"}], "compositions": [{"aggregate": "incomplete"} | composition]}))
            code = peerlog("import", file, *at, must=False).returncode
            if code == 0 and "FINDINGS" not in peerlog("query", *at, "--form", "upstream", "PUMP").stderr:
                passed.append(composition)
        if passed:
            return f"a bill that calls itself incomplete is imported, and the audit has no findings, with the compositions {passed}"


if __name__ == "__main__":
    try:
        bug = main()
    except Exception as problem:
        print(f"could not set the case up: {problem!r}")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok")
    sys.exit(1 if bug else 0)
