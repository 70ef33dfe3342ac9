#!/usr/bin/env python3
"""What a document says is not in the product must not be a part of it (B206)."""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import running
from common import peerlog


def certify(cluster, *parts):
    cluster.write("acme", add={"certificate": [[each, "AS9100", "2099-01-01"] for each in parts]})


def imports(cluster, document, *options):
    file = cluster.folder / "document.json"
    file.write_text(json.dumps({"bomFormat": "CycloneDX", "specVersion": "1.7"} | document))
    done = peerlog("import", "--cluster", cluster.folder, "--at", "acme", *options, file, must=False)
    print(f"  import gave {done.returncode}: {(done.stdout + done.stderr).strip()}")
    return done.returncode


def form(cluster, name, part):
    done = peerlog("query", "--cluster", cluster.folder, "--at", "acme", "--format", "json", "--form", name, part, must=False)
    answer = json.loads(done.stdout)
    assert answer["status"] == "complete"
    return {row[0]: row[2] for row in answer["rows"]}


def part(name, *inside, **fields):
    return {"type": "device", "name": name, "bom-ref": name} | ({"components": list(inside)} if inside else {}) | fields


def product(name, *inside, empty=()):
    return {"metadata": {"component": part(name)}, "components": list(inside), "dependencies": [{"ref": each} for each in empty]}


def main():
    bugs = []
    with running(["acme", "rivet-co"], 2) as cluster:
        cluster.put_rules("acme", peerlog("rules", "standard").stdout)
        certify(cluster, "A", "B", "C", "D", "GEAR", "GEAR2", "JIG")
        cluster.write("acme", add={"part": [["JIG"]], "raw": [["JIG"]]})
        imports(cluster, product("A", part("JIG", scope="excluded")))
        assert form(cluster, "upstream", "A") == {"A": "no bill of materials, and not listed as raw"}  # The control.
        imports(cluster, product("B", part("JIG", isExternal=True)))
        if "JIG" in (audit := form(cluster, "upstream", "B")):
            bugs.append(f"an external component is a part: {audit}, {form(cluster, 'quantities', 'B')}")

        imports(cluster, product("C", part("GEAR2", part("JIG", scope="excluded"))))
        assert form(cluster, "upstream", "C")["GEAR2"] != "certified"  # The control.
        assert imports(cluster, product("D", part("GEAR", part("JIG")))) == 0
        code = imports(cluster, product("D", part("GEAR", part("JIG", scope="excluded"))))
        if code == 0 and "JIG" in (audit := form(cluster, "upstream", "D")):
            bugs.append(f"the corrected document leaves the jig in the bill: {audit}, {form(cluster, 'quantities', 'D')}")
    return bugs


if __name__ == "__main__":
    try:
        bugs = main()
    except Exception as problem:
        print(f"the set-up or the control failed: {problem!r}")
        sys.exit(2)
    print("\n".join(f"BUG: {each}" for each in bugs) or "ok")
    sys.exit(1 if bugs else 0)
