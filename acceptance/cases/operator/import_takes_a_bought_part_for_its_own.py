#!/usr/bin/env python3
"""`import` must not take a bought part for one that the importer makes, and so pass it on a certificate that is not its own."""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import running
from common import peerlog


def document(name, bolt, product=None, metadata=None):
    return {"bomFormat": "CycloneDX", "specVersion": "1.5", "version": 1,
            "metadata": {"component": {"type": "device", "name": name} | (product or {})} | (metadata or {}),
            "components": [{"type": "device", "name": f"BOLT-{name}"} | bolt]}


def main():
    with running(["acme", "rivet-co"], 2) as cluster:
        for peer in cluster.peers:
            cluster.put_rules(peer, peerlog("rules", "standard").stdout)
        at = ["--cluster", cluster.folder, "--at", "acme"]

        def passes(name, *fields, options=()):
            """Acme makes a certified bolt of this number too. The document buys one from somebody else."""
            bolt = f"BOLT-{name}"
            cluster.write("acme", add={"part": [[bolt]], "raw": [[bolt]], "certificate": [[each, "AS9100", "2099-01-01"] for each in (bolt, name)]})
            file = cluster.folder / f"{name}.json"
            file.write_text(json.dumps(document(name, *fields)))
            done = peerlog("import", *at, *options, file, must=False)
            audit = json.loads(peerlog("query", *at, "--format", "json", "--form", "upstream", name).stdout)
            print(name, "import:", done.returncode, done.stderr.strip()[:150], [row[:3] for row in audit["rows"]])
            return done.returncode == 0 and [bolt, "acme", "certified"] in [row[:3] for row in audit["rows"]]

        dist, own = {"supplier": {"name": "DistCo"}}, {"manufacture": {"name": "acme"}}
        assert not passes("CONTROL", dist, None, own)
        shapes = {
            "metadata.manufacture names acme, and the product's supplier is the distributor that also sells the bolt": ("A", dist, dist, own),
            "the same, but metadata.manufacture names another member": ("B", dist, dist, {"manufacture": {"name": "Rivet Co."}}),
            "the bolt's supplier is given by its address, with no name": ("C", {"supplier": {"url": ["https://distco.example"]}}, None, own),
        }
        return [f"a bought bolt passes as acme's own when {what}" for what, shape in shapes.items() if passes(*shape)]


if __name__ == "__main__":
    try:
        bugs = main()
    except Exception as problem:
        print(f"the set-up or the control failed: {problem!r}")
        sys.exit(2)
    print("\n".join(f"BUG: {each}" for each in bugs) or "ok")
    sys.exit(1 if bugs else 0)
