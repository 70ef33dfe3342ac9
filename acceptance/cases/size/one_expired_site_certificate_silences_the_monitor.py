"""A large supplier's site certificate runs out, so each of its parts is a finding. The monitor runs out of memory, and sends no digest.

There are 300,000 such parts and a heap of 512 MiB, which is a quarter of the size at which it was seen. In the control, the certificate holds.
"""

import os

from _portfolio import fill
from _size import CONTROL, conclude, load, one_core_nodes
from common import peerlog

with one_core_nodes(["acme", "mill"], 2, "1g") as cluster:
    fill(cluster, 300_000)
    if not CONTROL:
        load(
            cluster,
            "mill",
            "replace",
            "?allow_removals=true",
            site_certificate=[["mill", "AS9100", "SC-1", "certifier", "2020-01-01", "2024-01-01"]],
        )
    run = peerlog(
        "monitor",
        "--state",
        cluster.folder / "monitor",
        "--cluster",
        cluster.folder,
        "--at",
        "acme",
        must=False,
        timeout=250,
        env=os.environ | {"PEERLOG_JAVA_OPTS": "-Xmx512m"},
    )
print(f"the monitor exited with {run.returncode}: {run.stderr.strip()[-200:]}")
conclude("a digest is printed, if only to say that the run has failed", not run.stdout.strip() and "no digest")
