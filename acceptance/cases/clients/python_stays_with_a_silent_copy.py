#!/usr/bin/env python3
"""Python must move to the other copy if the one that it has asked falls silent.

A query with a deadline of ten minutes waits a moment for a paused supplier. The asked node is then paused for good, and
the supplier resumes. The other copy could answer at once. The control asks with the command line.
"""

import signal
import threading
import time

from _clients import CONTROL, SMALL_HEAP, conclude, python_client
from cluster import running
from common import peerlog as command

peerlog = python_client()
QUERY, PATIENCE = "?- f@smelt(K).", 45


def case():
    with running(["acme", "b", "smelt", "d"], 4, SMALL_HEAP) as cluster:
        asked, other, *suppliers = (
            cluster.peers[peer][copy] for peer in ("acme", "smelt") for copy in ("primary", "replica")
        )
        if {asked, other} & set(suppliers):
            raise RuntimeError("the two peers share a node")
        cluster.put_rules("smelt", ".decl f(k: text).\n.export f.")
        cluster.write("smelt", add={"f": [["WIRE"]]})
        ended = []

        def ask():
            if CONTROL:
                ended.append(
                    command("query", "--cluster", cluster.folder, "--at", "acme", "--deadline", "10m", QUERY).stdout
                )
            else:
                ended.append(peerlog.connect("acme", cluster=cluster.folder).query(QUERY, deadline=600).rows)

        for node in suppliers:
            cluster.signal(node, signal.SIGSTOP)
        asking = threading.Thread(target=ask, daemon=True)
        asking.start()
        time.sleep(4)
        cluster.signal(asked, signal.SIGSTOP)
        for node in suppliers:
            cluster.signal(node, signal.SIGCONT)
        began = time.monotonic()
        asking.join(PATIENCE)
        outcome = list(ended)
        print(
            f"expected the row WIRE within {PATIENCE} s; got {outcome or 'nothing'} after {time.monotonic() - began:.0f} s"
        )
        direct = cluster.query("acme", QUERY, copy="replica")
        cluster.signal(asked, signal.SIGKILL)
        if direct.status != "complete":
            raise RuntimeError(f"the other copy can't answer: {direct}")
        return None if outcome else f"Python still waits, though the other copy answers in {direct.seconds:.1f} s"


conclude(case)
