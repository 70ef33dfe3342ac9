#!/usr/bin/env python3
"""What a document excludes from an assembly must not stay there because the product has that number elsewhere."""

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
        for name, maker in ("CONTROL", None), ("NAMESAKE", "rivet-co"), ("SAME", "Waves"):
            gear, jig = "GEAR-" + name, "JIG-" + name
            assert imports(cluster, product(name, part(gear, part(jig, **waves)))) == 0
            other = [part(jig, supplier={"name": maker}) | {"bom-ref": "other"}] if maker else []
            code = imports(cluster, product(name, part(gear, part(jig, scope="excluded", **waves)), *other))
            assert maker or code == 2
            if code == 0 and (left := cluster.query("acme", f'?- bom("{gear}", P, S, Q).', token="owner").rows):
                bugs.append(f"exit code 0, and {gear} still has what the document excludes from it: {left}")
    return bugs


if __name__ == "__main__":
    try:
        bugs = main()
    except Exception as problem:
        print(f"the set-up or the control failed: {problem!r}")
        sys.exit(2)
    print("\n".join(f"BUG: {each}" for each in bugs) or "ok")
    sys.exit(1 if bugs else 0)
