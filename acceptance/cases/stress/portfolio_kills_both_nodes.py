"""A supplier buys one number from 1,500 non-members, and `audit --all` at its customer ends both of the customer's nodes.

In the control each non-member's bolt has a number of its own, so the answer is just as large.
"""

import os
import subprocess

from _stress import CONTROL, SITE, conclude, deaths, load, pids
from cluster import running

with running(["acme", "beta"], 2, "-Xmx512m") as cluster:
    nodes = pids(cluster)
    shops = [f"shop {i}" for i in range(1_500)]
    load(
        cluster,
        "beta",
        part=[["KIT"]],
        site_certificate=[["beta", *SITE]],
        outside=[[shop] for shop in shops],
        bom=[["KIT", f"BOLT-{i}" if CONTROL else "BOLT", shop, 1] for i, shop in enumerate(shops)],
    )
    products = [[f"PRODUCT-{i:06}-VARIANT-A"] for i in range(15_000)]
    load(
        cluster,
        "acme",
        part=products,
        product=products,
        site_certificate=[["acme", *SITE]],
        bom=[[name, "KIT", "beta", 1] for (name,) in products],
    )
    done = subprocess.run(
        [cluster.launcher, "audit", "--all", "--auditor", "--cluster", cluster.folder, "--at", "acme"],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        text=True,
        timeout=200,
        env=os.environ | {"PEERLOG_JAVA_OPTS": "-Xmx2g"},
    )
    print("audit --all gave", done.returncode, done.stderr[-400:])
    dead = deaths(cluster, nodes)
conclude("an answer or the verdict `limit`, and the nodes live", dead)
