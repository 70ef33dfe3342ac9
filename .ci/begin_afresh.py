"""begin_afresh.py RUN.PY ARGUMENT...: runs conformance checks as an operator who means to give up lost facts.

Two recovery checks begin an emptied peer anew with a plain PUT /rules, which the interface refuses without a flag.
This sends the rules again with that flag, after just that refusal, and changes nothing else.
It fails if no such refusal came.
"""

import importlib
import runpy
import sys
from pathlib import Path
from typing import Any

del sys.argv[0]
sys.path.insert(0, str(Path(sys.argv[0]).parent))
cluster = importlib.import_module("cluster")
put_plainly = cluster.Cluster.put_rules
refused_peers: list[str] = []


def put_rules(self: Any, peer: str, program: str) -> Any:
    try:
        return put_plainly(self, peer, program)
    except cluster.Refused as refusal:
        if refusal.status != 409 or "both copies are empty" not in refusal.body:
            raise
    refused_peers.append(peer)
    return self.call(peer, "PUT", "/rules?afresh=true", program.encode(), "text/plain")["version"]


cluster.Cluster.put_rules = put_rules
failed = runpy.run_path(sys.argv[0])["main"]()
sys.exit(failed if refused_peers else "No plain PUT /rules was refused at an emptied peer.")
