#!/usr/bin/env python3
"""docs/command-line.md: `import` refuses "different bills for one number", and docs/promises.md says that "total quantities are exact".

Within one document, components that share a name are merged without a word, whatever their group, version or maker. Either of
refusing the document and keeping them apart would do.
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


def component(name, reference, quantity=1, parts=(), **more):
    return {"type": "device", "name": name, "bom-ref": reference, "components": list(parts),
            "properties": [{"name": "cdx:device:quantity", "value": str(quantity)}], **more}


def main():
    with running(["acme"], 2) as cluster:
        at = ("--cluster", cluster.folder, "--at", "acme")

        def totals(product, components, dependencies=()):
            """None if the document is refused."""
            file = cluster.folder / "bom.json"
            file.write_text(json.dumps({"bomFormat": "CycloneDX", "specVersion": "1.5", "version": 1, "components": components,
                                        "metadata": {"component": component(product, product)}, "dependencies": list(dependencies)}))
            if peerlog("import", file, *at, must=False).returncode == 0:
                answer = json.loads(peerlog("query", *at, "--format", "json", "--form", "quantities", product, must=False).stdout)
                return {part: quantity for part, _, quantity in answer["rows"]}

        wrong = []
        found = totals("FRAME", [component("BRACKET", "a", 1, [component("SCREW", "sa", 2)], version="A"),
                                 component("BRACKET", "b", 1, [component("SCREW", "sb", 5)], version="B")])
        if found and found.get("SCREW") != 7:
            wrong.append(f"two revisions of a bracket, with 2 and 5 screws, need {found.get('SCREW')}")
        found = totals("RACK", [component("PSU", "a", 1, [component("FAN", "f", 1)], supplier={"name": "Alpha"}),
                                component("PSU", "b", 1, [component("FUSE", "u", 1)], supplier={"name": "Beta"})])
        if found and (found.get("FAN"), found.get("FUSE")) != (1, 1):
            wrong.append(f"two makers' PSUs, one with a fan and one with a fuse, need {found}")
        found = totals("shop", [component("event-dispatcher", "s", group="symfony"), component("event-dispatcher", "p", group="psr")],
                       [{"ref": "shop", "dependsOn": ["s"]}, {"ref": "s", "dependsOn": ["p"]}])
        if found and any(isinstance(quantity, str) for quantity in found.values()):
            wrong.append(f"symfony/event-dispatcher and psr/event-dispatcher give {found}")
        return "; ".join(wrong)


if __name__ == "__main__":
    try:
        bug = main()
    except Exception as problem:
        print(f"could not set the case up: {problem!r}")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok")
    sys.exit(1 if bug else 0)
