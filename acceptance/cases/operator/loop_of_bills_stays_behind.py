#!/usr/bin/env python3
"""Non-members' bills that form a loop must go with the last line that buys them."""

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
        for name in "CONTROL", "LOOP":
            billet, scrap = "BILLET-" + name, "SCRAP-" + name
            graph = [{"ref": billet, "dependsOn": [scrap, "RIVET"]}] + [{"ref": scrap, "dependsOn": [billet]}] * (name == "LOOP")
            assert imports(cluster, product(name, part(billet, **waves), part(scrap, **waves), rivet) | {"dependencies": graph}) == 0
            assert imports(cluster, product(name, part("PIPE"))) == 0
            left = cluster.query("acme", f'?- bom("{billet}", P, S, Q).', token="owner").rows
            assert name != "CONTROL" or not left
            if left:
                bugs.append(f"nothing has {billet} any more, but its bill stays: {left}")
    return bugs


if __name__ == "__main__":
    try:
        bugs = main()
    except Exception as problem:
        print(f"the set-up or the control failed: {problem!r}")
        sys.exit(2)
    print("\n".join(f"BUG: {each}" for each in bugs) or "ok")
    sys.exit(1 if bugs else 0)
