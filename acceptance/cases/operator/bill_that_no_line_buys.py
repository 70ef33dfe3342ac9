#!/usr/bin/env python3
"""What is below a non-member's part whose bill is left out must not be saved as a bill that no line buys."""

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
        # We make HINGE, and buy one of that number too. The control buys a LATCH, which we do not make.
        for bought, pin in ("LATCH", "CONTROL"), ("HINGE", "PIN"):
            seen = []
            document = product("A-" + pin, part("HINGE"), part(bought, part(pin, rivet, **waves), supplier={"name": "Doors"}) | {"bom-ref": "bought"})
            assert imports(cluster, document, "--force") == 0
            if imports(cluster, document, "--force") != 0:
                seen.append("the very same document is refused the second time, even with --force")
            assert imports(cluster, product("A-" + pin, part("PIPE"))) == 0
            certify(cluster, pin, "NEW-" + pin)
            imports(cluster, product("NEW-" + pin, part(pin)))
            if "RIVET" in (audit := form(cluster, "upstream", "NEW-" + pin)):
                seen.append(f"our own {pin}, which has no bill, passes on that of Waves: {audit}")
            assert pin != "CONTROL" or not seen
            bugs += seen
    return bugs


if __name__ == "__main__":
    try:
        bugs = main()
    except Exception as problem:
        print(f"the set-up or the control failed: {problem!r}")
        sys.exit(2)
    print("\n".join(f"BUG: {each}" for each in bugs) or "ok")
    sys.exit(1 if bugs else 0)
