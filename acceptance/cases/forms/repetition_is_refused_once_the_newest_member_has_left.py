"""An audit is repeated with its `versions`, `epochs` and `admitted`, after the newest member has left. It never used that member.

In the control, an earlier member leaves, which it did not use either.
"""

import json

from _audits import CONTROL, ask, certificates, conclude, each, members
from cluster import Refused
from common import eventually, peerlog


def case():
    leaver = "smelt" if CONTROL else "zinc"
    with members("acme", "smelt", "zinc") as cluster:
        cluster.write("acme", {"part": each("DOOR"), "raw": each("DOOR"), "certificate": certificates("DOOR")})
        request = {"form": "upstream", "parameters": {"part": "DOOR"}}
        first = ask(cluster, "acme", request)
        authority = cluster.folder / "authority"
        peerlog("authority", "remove", authority, "--peer", leaver)
        peerlog("member", "install", cluster.node_folder("n0"), authority / "directory.txt")
        if not eventually(lambda: leaver not in json.dumps(cluster.call("acme", "GET", "/members")), 60):
            raise RuntimeError("the node has not heard that the member has left")
        pins = {"as_of": first["versions"]} | {key: first[key] for key in ("epochs", "admitted") if key in first}
        try:
            return [] if ask(cluster, "acme", request | pins)["cells"] == first["cells"] else ["the rows differ"]
        except Refused as refusal:
            return [str(refusal)]


conclude(case)
