"""A maker of 32,000 parts has a rule for recalls from a given day. `expiring` looks 90 days ahead. The control has no such rule."""

from _stress import CONTROL, SITE, conclude, form, load, told
from cluster import running
from common import peerlog

RECALLS = """
.decl recall(part: text, day: date).
status(P, "recalled") :- recall(P, Day), Day <= today.
"""
PARTS, KITS = [f"P{i}" for i in range(32_000)], [f"KIT{i}" for i in range(160)]

with running(["acme", "beta"], 2, "-Xmx384m") as cluster:
    cluster.put_rules("beta", peerlog("rules", "standard").stdout + ("" if CONTROL else RECALLS))
    load(
        cluster,
        "beta",
        part=([name] for name in PARTS + KITS),
        raw=([name] for name in PARTS),
        site_certificate=[["beta", *SITE]],
        bom=([KITS[i % len(KITS)], name, "beta", 1] for i, name in enumerate(PARTS)),
    )
    bill = [["JET", kit, "beta", 1] for kit in KITS]
    load(cluster, "acme", part=[["JET"]], site_certificate=[["acme", *SITE]], bom=bill)
    rows, verdict, seconds = answer = form(cluster, "acme", "expiring", 120_000, part="JET", days=90)
conclude(
    "complete with no rows, since nothing expires", (verdict["status"], rows) != ("complete", []) and told(*answer)
)
