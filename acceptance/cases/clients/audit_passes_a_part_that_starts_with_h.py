#!/usr/bin/env python3
"""`peerlog audit` must exit with 0 only for a pass.

A script audits two parts, of which one has a finding. The other's number is `-hinge`, and in the control `-latch`.
"""

from _clients import CONTROL, SMALL_HEAP, conclude
from cluster import running
from common import peerlog


def case():
    with running(["acme"], 2, SMALL_HEAP) as cluster:
        cluster.put_rules("acme", peerlog("rules", "standard").stdout)
        cluster.write("acme", add={"part": [["DOOR"]], "raw": [["DOOR"]]})
        done = peerlog(
            "audit", "--cluster", cluster.folder, "--at", "acme", "DOOR", "-latch" if CONTROL else "-hinge", must=False
        )
        print(f"expected the exit code 2 or 6; got {done.returncode}: {(done.stdout + done.stderr).splitlines()[0]}")
        return None if done.returncode in (2, 6) else "it exits with 0, and has audited nothing"


conclude(case)
