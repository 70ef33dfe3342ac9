#!/usr/bin/env python3
"""A report of vulnerabilities must not delete a bill, and make its product raw, without --force."""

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
        certify(cluster, "RIG", "PUMP")
        assert imports(cluster, product("PUMP", part("SEAL"), empty=["SEAL"])) == 0
        assert imports(cluster, product("RIG", part("PUMP"))) == 0
        before = form(cluster, "upstream", "RIG")
        assert before["SEAL"] == "no certificate"
        report = {"vulnerabilities": [{"id": "CVE-2027-1", "affects": [{"ref": "PUMP"}]}]}
        # The controls: a report that lists a component is refused, and one with no entry changes nothing.
        assert imports(cluster, product("PUMP", part("CHIP")) | report) == 2
        imports(cluster, product("PUMP") | report)
        assert form(cluster, "upstream", "RIG") == before
        code = imports(cluster, product("PUMP", empty=["PUMP"]) | report)
        after = form(cluster, "upstream", "RIG")
        return [f"exit code {code} with no --force, and the audit went from {before} to {after}"] if after != before else []


if __name__ == "__main__":
    try:
        bugs = main()
    except Exception as problem:
        print(f"the set-up or the control failed: {problem!r}")
        sys.exit(2)
    print("\n".join(f"BUG: {each}" for each in bugs) or "ok")
    sys.exit(1 if bugs else 0)
