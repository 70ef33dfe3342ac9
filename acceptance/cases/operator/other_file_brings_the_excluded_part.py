#!/usr/bin/env python3
"""What a document excludes must not come into its product by another file of the same import."""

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
    with running(["acme", "rivet-co", "joined"], 2) as cluster:
        for peer in cluster.peers:
            cluster.put_rules(peer, peerlog("rules", "standard").stdout)
        cluster.write("rivet-co", add={"part": [["RIVET"]], "raw": [["RIVET"]], "certificate": [["RIVET", "AS9100", "2099-01-01"]]})
        waves, rivet = {"supplier": {"name": "Waves"}}, part("RIVET", supplier={"name": "rivet-co"})
        for name in "CONTROL", "TOGETHER":
            gear = "GEAR-" + name
            ours, other = product(name, part(gear), part("JIG", scope="excluded")), product("OTHER-" + name, part(gear, part("JIG")))
            if name == "CONTROL":
                assert [imports(cluster, each) for each in (other, ours)] == [0, 2]
                continue
            first = cluster.folder / "first.json"
            first.write_text(json.dumps({"bomFormat": "CycloneDX", "specVersion": "1.7"} | other))
            if imports(cluster, ours, first) == 0 and "JIG" in (audit := form(cluster, "upstream", name)):
                bugs.append(f"exit code 0 and the jig is in the product: {audit}")
    return bugs


if __name__ == "__main__":
    try:
        bugs = main()
    except Exception as problem:
        print(f"the set-up or the control failed: {problem!r}")
        sys.exit(2)
    print("\n".join(f"BUG: {each}" for each in bugs) or "ok")
    sys.exit(1 if bugs else 0)
