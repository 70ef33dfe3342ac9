#!/usr/bin/env python3
"""A non-member's bill must not replace or remove the bill of an own product that is not in part (B229)."""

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
        waves = {"supplier": {"name": "Waves"}}
        cluster.write("acme", add={"bom": [[each, "SEAL", "acme", 1] for each in ("CONTROL", "PUMP")]})
        assert imports(cluster, product("RIG0", part("CONTROL", part("ROTOR"), **waves))) == 2
        # The bought part has the same contents, and is then dropped.
        imports(cluster, product("RIG2", part("PUMP", part("SEAL", supplier={"name": "acme"}), **waves)))
        imports(cluster, product("RIG2", part("PIPE")))
        if "SEAL" not in form(cluster, "upstream", "PUMP"):
            bugs.append("our own PUMP has lost its bill, with no --force")
    return bugs


if __name__ == "__main__":
    try:
        bugs = main()
    except Exception as problem:
        print(f"the set-up or the control failed: {problem!r}")
        sys.exit(2)
    print("\n".join(f"BUG: {each}" for each in bugs) or "ok")
    sys.exit(1 if bugs else 0)
