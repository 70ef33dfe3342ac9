#!/usr/bin/env python3
"""A line whose supplier is in outside leads to a bill here, also if that supplier has become a member since."""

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
        # These are the facts of a peer that bought from `joined` before that became a member.
        cluster.write("acme", add={"outside": [["Waves"], ["other"], ["joined"]]})
        for supplier in "other", "joined":
            seen = []
            one, two, valve, new = (f"{each}-{supplier}" for each in ("ONE", "TWO", "VALVE", "NEW"))
            cluster.write("acme", add={"part": [[one], [two]], "bom": [[one, valve, "Waves", 1], [two, valve, supplier, 1], [valve, "RIVET", "rivet-co", 1]]})
            assert "RIVET" in form(cluster, "upstream", two)
            assert imports(cluster, product(one, part("PIPE"))) == 0
            if "RIVET" not in (audit := form(cluster, "upstream", two)):
                seen.append(f"importing {one} removed a bill that {two} still has: {audit}")
            cluster.write("acme", add={"bom": [[valve, "RIVET", "rivet-co", 1]]})
            assert imports(cluster, product(two, part("PIPE"))) == 0
            certify(cluster, valve, new)
            imports(cluster, product(new, part(valve)))
            if "RIVET" in (audit := form(cluster, "upstream", new)):
                seen.append(f"our own {valve}, which has no bill, passes on the supplier's: {audit}")
            assert supplier != "other" or not seen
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
