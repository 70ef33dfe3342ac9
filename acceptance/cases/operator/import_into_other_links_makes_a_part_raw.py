#!/usr/bin/env python3
"""`import --links OTHER` must not change the audit of a product that its document does not describe."""

import json
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import running
from common import peerlog

DRAFT = "\n.decl draft(assembly: text, part: text, supplier: text, quantity: decimal)."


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
        certify(cluster, "OLD", "GEAR")
        cluster.write("acme", add={"bom": [["OLD", "GEAR", "acme", 1]]})
        document = {"metadata": {"component": {"name": "NEW"}}, "components": [{"name": "GEAR", "bom-ref": "g"}],
                    "dependencies": [{"ref": "g", "dependsOn": []}]}
        before = audit(cluster, "OLD")
        assert before["GEAR"] != "certified" and imports(cluster, [document]) == 2 and audit(cluster, "OLD") == before
        code = imports(cluster, [document], "--links", "draft")
        after = audit(cluster, "OLD")
        return [f"exit code {code} with no --force, and the audit of OLD went from {before} to {after}"] if after != before else []


if __name__ == "__main__":
    try:
        bugs = main()
    except Exception as problem:
        print(f"the set-up or the control failed: {problem!r}")
        sys.exit(2)
    print("\n".join(f"BUG: {each}" for each in bugs) or "ok")
    sys.exit(1 if bugs else 0)
