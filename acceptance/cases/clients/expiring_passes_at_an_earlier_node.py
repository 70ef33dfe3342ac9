"""Today's clients ask a node of 0.2.0 for `expiring`, and a certificate is about to end. Control: the node is today's."""

import os
from datetime import date, timedelta

from _clients import CONTROL, SMALL_HEAP, conclude, python_client
from cluster import default_launcher, running
from common import peerlog as command
from releases import RELEASE_0_2_0, launcher_of

peerlog = python_client()


def case() -> str | None:
    newest = default_launcher()
    os.environ["PEERLOG"] = newest if CONTROL else launcher_of(RELEASE_0_2_0)
    with running(["acme"], 2, SMALL_HEAP) as cluster:
        cluster.put_rules("acme", command("rules", "standard").stdout)
        os.environ["PEERLOG"] = newest
        lists = {name: [["WIRE"]] for name in ("part", "raw", "product")}
        cluster.write("acme", add=lists | {"certificate": [["WIRE", "AS9100", str(date.today() + timedelta(5))]]})
        passed = peerlog.connect("acme", cluster=cluster.folder).form("expiring", {"part": "WIRE", "days": 90}).passed
        said = command("query", "--cluster", cluster.folder, "--at", "acme", "--form", "expiring", "WIRE", 90).stderr
        print(f"passed={passed}, and the command said: {said}")
        return "a part that fails within the period has passed" if passed or "EXPIRING: 1 row" not in said else None


conclude(case)
