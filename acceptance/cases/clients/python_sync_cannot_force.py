#!/usr/bin/env python3
"""A sync lacks a line that a document gave. In the control, the command line forces it."""

import json

from _clients import CONTROL, SMALL_HEAP, conclude, python_client
from cluster import running

peerlog = python_client()
DOOR = {
    "bomFormat": "CycloneDX",
    "specVersion": "1.6",
    "metadata": {"component": {"name": "DOOR"}},
    "components": [{"name": "PIN"}, {"name": "HINGE"}],
}


def case() -> str | None:
    with running(["acme"], 2, SMALL_HEAP) as cluster:
        document, bill = cluster.folder.parent / "door.json", cluster.folder.parent / "bom.csv"
        document.write_text(json.dumps(DOOR))
        bill.write_text("assembly,part,supplier,quantity\nDOOR,HINGE,acme,1\n")
        at_acme = ["--cluster", cluster.folder, "--at", "acme"]
        cluster.command("import", document, *at_acme).check_returncode()
        acme = peerlog.connect("acme", cluster=cluster.folder)
        try:
            if CONTROL:
                cluster.command("sync", "--force", bill, *at_acme)
            else:
                acme.sync(bill, force=True)
        except TypeError as problem:
            return str(problem)
        return "the line stays" if acme.query('?- bom(_, "PIN", _, _).').rows else None


conclude(case)
