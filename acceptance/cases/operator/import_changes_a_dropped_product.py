#!/usr/bin/env python3
"""An import must not change a product that it drops from its own bill, without --force."""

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
    with running(["acme", "rivet-co"], 2) as cluster:
        cluster.put_rules("acme", peerlog("rules", "standard").stdout)
        certify(cluster, "RIG", "PUMP", "KIT", "NEW-SEAL")
        assert imports(cluster, product("PUMP", part("KIT", part("OLD-SEAL")), empty=["OLD-SEAL"])) == 0
        before = form(cluster, "upstream", "PUMP")
        assert before["OLD-SEAL"] == "no certificate"
        without_pump = product("RIG", part("KIT", part("NEW-SEAL")), empty=["NEW-SEAL"])
        assert imports(cluster, without_pump) == 2 and form(cluster, "upstream", "PUMP") == before  # The control.
        assert imports(cluster, product("RIG", part("PUMP"))) == 0
        code = imports(cluster, without_pump)
        after = form(cluster, "upstream", "PUMP")
        return [f"exit code {code} with no --force, and the audit of PUMP went from {before} to {after}"] if after != before else []


if __name__ == "__main__":
    try:
        bugs = main()
    except Exception as problem:
        print(f"the set-up or the control failed: {problem!r}")
        sys.exit(2)
    print("\n".join(f"BUG: {each}" for each in bugs) or "ok")
    sys.exit(1 if bugs else 0)
