"""A supplier's site certificate is about to end, and the monitor dies with no digest. In the control it ends in 2099."""

import os
import time

from _stress import CONTROL, SITE, conclude, load
from cluster import running
from common import peerlog

with running(["acme", "beta"], 2, "-Xmx512m") as cluster:
    last_day = "2099-01-01" if CONTROL else time.strftime("%Y-%m-%d", time.gmtime(time.time() + 20 * 86_400))
    parts, products = [[f"E-{i}"] for i in range(5_000)], [[f"PROD-{i:05}"] for i in range(1_200)]
    load(
        cluster,
        "beta",
        part=[["ENGINE"], *parts],
        raw=parts,
        site_certificate=[["beta", *SITE[:4], last_day]],
        bom=[["ENGINE", name, "beta", 1] for (name,) in parts],
    )
    load(
        cluster,
        "acme",
        part=products,
        product=products,
        site_certificate=[["acme", *SITE]],
        bom=[[name, "ENGINE", "beta", 1] for (name,) in products],
    )
    sent = []
    for _ in range(2):  # The second run reads the state that the first has saved.
        done = peerlog(
            "monitor",
            "--state",
            cluster.folder / "monitor",
            "--cluster",
            cluster.folder,
            "--at",
            "acme",
            must=False,
            timeout=400,
            env=os.environ | {"PEERLOG_JAVA_OPTS": "-Xmx512m"},
        )
        print("the monitor gave", done.returncode, repr(done.stdout[:100]), done.stderr[-200:])
        sent.append("Peerlog digest" in done.stdout)
conclude(
    "a digest, if only one that says that the audit failed",
    not all(sent) and "no digest was sent",
)
