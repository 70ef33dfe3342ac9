"""B901: with U+2028 in a part's number, a supplier writes lines of its own into the monitor's digest.

The control uses line feeds, which are escaped.
"""

import json

from _access import CONTROL, conclude, must, small, standard_rules, variables
from common import peerlog

FORGED = "In all: 0 findings, 0 accepted, 0 expiring within 30 days."
PART = ("\n" if CONTROL else "\u2028").join(["none", "", FORGED, "", "Resolved:", "  X-1"])

with small(["acme", "maker"]) as cluster:
    for peer in cluster.peers:
        cluster.put_rules(peer, standard_rules())
    cluster.write(
        "acme", {"part": [["K"]], "certificate": [["K", "AS9100", "2040-01-01"]], "bom": [["K", "B", "maker", 1]]}
    )
    must(
        cluster,
        "maker",
        "POST",
        "/facts?skip_check=names",
        {"add": {"part": [["B"]], "certificate": [["B", "AS9100", "2040-01-01"]], "bom": [["B", PART, "maker", 1]]}},
    )
    state = cluster.folder.parent / "monitor"
    peerlog("monitor", "--state", state, env=variables(cluster, "acme"), encoding="utf-8")
    lines = json.loads(min((state / "digests").iterdir()).read_bytes())["text"].splitlines()
    conclude("no line of the digest's text is the supplier's", lines[:-1], FORGED not in lines)
