#!/usr/bin/env python3
"""A stored bill at any depth must not keep an excluded component in the product without --force (B228)."""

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
        for peer in cluster.peers:
            cluster.put_rules(peer, peerlog("rules", "standard").stdout + "\n.decl draft(id: text).")
        certify(cluster, "A", "B", "GEAR", "BOX", "JIG")
        assert imports(cluster, product("A", part("GEAR", part("JIG")), empty=["JIG"])) == 0
        assert imports(cluster, product("A", part("GEAR"), part("JIG", scope="excluded"))) == 2  # The control.
        assert imports(cluster, product("B", part("BOX", part("GEAR")))) == 0
        for inside in [part("BOX")], []:
            code = imports(cluster, product("B", *inside, part("JIG", scope="excluded")))
            if code == 0 and "JIG" in (audit := form(cluster, "upstream", "B")):
                bugs.append(f"exit code 0 and the jig stays: {audit}")
        # Only C excludes the jig, and C has no GEAR.
        documents = [product("C", part("PIPE"), part("JIG", scope="excluded")), product("D", part("GEAR"))]
        assert [imports(cluster, each) for each in documents] == [0, 0]  # The control.
        first = cluster.folder / "first.json"
        first.write_text(json.dumps({"bomFormat": "CycloneDX", "specVersion": "1.7"} | documents[0]))
        if imports(cluster, documents[1], first) != 0:
            bugs.append("two documents that were each just imported are refused together")
    return bugs


if __name__ == "__main__":
    try:
        bugs = main()
    except Exception as problem:
        print(f"the set-up or the control failed: {problem!r}")
        sys.exit(2)
    print("\n".join(f"BUG: {each}" for each in bugs) or "ok")
    sys.exit(1 if bugs else 0)
