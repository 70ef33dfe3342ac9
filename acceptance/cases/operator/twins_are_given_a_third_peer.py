"""B3039: `cluster init --twins` puts another peer's replica on a twin, unless every node is named, so the pair are no twins.

With --control every node is named. A refusal of the shorter list would be right too.
"""

import json
import tempfile
from pathlib import Path

from _ops import TRIGGER, main, need
from common import peerlog


def case():
    with tempfile.TemporaryDirectory() as scratch:
        top = Path(scratch)
        (top / "peers.txt").write_text("a\nb\nc\nd\n")
        done = peerlog(
            "cluster",
            "init",
            top / "c",
            "--peers",
            top / "peers.txt",
            "--twins",
            "0:3" if TRIGGER else "0:3,1:2",
            must=False,
        )
        if done.returncode:
            return need(TRIGGER and "twin" in done.stderr, done.stderr)
        peers = json.loads((top / "c/cluster.json").read_text())["peers"]
    twins = {"n0", "n3"}
    for peer, copies in peers.items():
        nodes = {copies["primary"], copies["replica"]}
        if nodes & twins and nodes != twins:
            return f"n0 and n3 were to be twins, but {peer} is on {sorted(nodes)}"


main(case)
