"""`peerlog screen --record` fails, with "the reply was cut short or is not JSON", if the declared values add up to 15 MB.

Each of 300,000 parts names its own works. In the control, they share 100 works.
"""

import os

from _size import CONTROL, SITE, conclude, load, one_core_nodes
from common import peerlog

PARTS = 300_000
KITS = PARTS // 100


def works(part):
    return f"Smelting works number {part % 100 if CONTROL else part:06d}, Industrial Estate North, DE"


with one_core_nodes(["acme", "mill"], 2, "2g") as cluster:
    load(
        cluster,
        "mill",
        site_certificate=[["mill", *SITE]],
        raw=([f"R-{i}"] for i in range(PARTS)),
        part=[[f"R-{i}"] for i in range(PARTS)] + [[f"K-{i}"] for i in range(KITS)],
        bom=([f"K-{i // 100}", f"R-{i}", "mill", 1] for i in range(PARTS)),
        declaration=(
            [f"R-{i}" if i < PARTS else "*", "mill", "works", works(i), "2099-01-01", "D-1"] for i in range(PARTS + 1)
        ),
    )
    load(
        cluster,
        "acme",
        site_certificate=[["acme", *SITE]],
        part=[["PUMP"]],
        bom=[["PUMP", f"K-{i}", "mill", 1] for i in range(KITS)],
        declaration=[["*", "acme", "works", "own", "2099-01-01", "D-1"]],
        restricted=[["works", "banned", "embargo"]],
    )
    record = cluster.folder / "screen.json"
    heap = os.environ | {"PEERLOG_JAVA_OPTS": "-Xmx2g"}
    screen = peerlog(
        "screen",
        "works",
        "--deadline",
        "100s",
        "--record",
        record,
        "--cluster",
        cluster.folder,
        "--at",
        "acme",
        must=False,
        env=heap,
    )
    check = peerlog("verify", "--offline", "--ca", cluster.folder / "ca.pem", record, must=False, env=heap)
conclude(
    "the screen passes, and its record verifies",
    (screen.returncode and f"screen exits with {screen.returncode}: {screen.stderr.strip()[-300:]}")
    or (check.returncode and f"verify exits with {check.returncode}: {check.stderr.strip()[-300:]}"),
)
