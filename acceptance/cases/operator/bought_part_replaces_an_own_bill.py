#!/usr/bin/env python3
"""What is in a non-member's part must not replace the bill of the peer's own product with that number."""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import running
from common import peerlog

DRAFT = "\n.decl draft(id: text)."


def certify(cluster, *parts):
    cluster.write("acme", add={"part": [[each] for each in parts], "certificate": [[each, "AS9100", "2099-01-01"] for each in parts]})


def imports(cluster, documents, *options):
    files = [cluster.folder / f"{number}.json" for number in range(len(documents))]
    for file, document in zip(files, documents):
        file.write_text(json.dumps({"bomFormat": "CycloneDX", "specVersion": "1.6"} | document))
    return peerlog("import", "--cluster", cluster.folder, "--at", "acme", *options, *files, must=False).returncode


def audit(cluster, part):
    done = peerlog("query", "--cluster", cluster.folder, "--at", "acme", "--format", "json", "--form", "upstream", part)
    return {row[0]: row[2] for row in json.loads(done.stdout)["rows"]}


def main():
    with running(["acme", "rivet-co"], 2) as cluster:
        rules = peerlog("rules", "standard").stdout + DRAFT
        for peer in cluster.peers:
            cluster.put_rules(peer, rules)
        certify(cluster, "PUMP", "SEAL")
        cluster.write("acme", add={"bom": [["PUMP", "SEAL", "acme", 1], ["VALVE", "SEAL", "acme", 1]]})
        bugs = []
        # The second has a bill, and is not in part.
        for number, options in ("PUMP", ["--parts", "draft"]), ("VALVE", []):
            bought = {"name": number, "supplier": {"name": "Waves"}, "components": [{"name": "ROTOR"}]}
            code = imports(cluster, [{"metadata": {"component": {"name": "RIG-" + number}}, "components": [bought]}], *options)
            if "SEAL" not in audit(cluster, number):
                bugs.append(f"exit code {code} with no --force, and {number} has lost its bill")
        return bugs


if __name__ == "__main__":
    try:
        bugs = main()
    except Exception as problem:
        print(f"the set-up or the control failed: {problem!r}")
        sys.exit(2)
    print("\n".join(f"BUG: {each}" for each in bugs) or "ok")
    sys.exit(1 if bugs else 0)
