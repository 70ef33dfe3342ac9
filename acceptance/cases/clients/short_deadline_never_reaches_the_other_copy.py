#!/usr/bin/env python3
"""With its first address silent, the command line must ask the other copy, even with a deadline of 2 s.

The control lists the running copy first.
"""

import signal

from _clients import CONTROL, SMALL_HEAP, conclude, url_of
from cluster import running
from common import peerlog


def case():
    with running(["acme"], 2, SMALL_HEAP) as cluster:
        cluster.put_rules("acme", ".decl f(k: text).\n.export f.")
        cluster.write("acme", add={"f": [["WIRE"]]})
        cluster.query("acme", "?- f(K).", copy="replica")
        urls = [
            url_of(cluster, "acme", copy) for copy in (("replica", "primary") if CONTROL else ("primary", "replica"))
        ]
        cluster.signal(cluster.peers["acme"]["primary"], signal.SIGSTOP)
        tries = [
            peerlog(
                "query",
                "--deadline",
                "2s",
                "?- f(K).",
                "--at",
                "acme",
                "--url",
                ",".join(urls),
                "--token",
                cluster.peers["acme"]["auditor_token"],
                must=False,
            )
            for _ in range(3)
        ]
        cluster.signal(cluster.peers["acme"]["primary"], signal.SIGCONT)
        print("expected the row WIRE; got", [(done.returncode, done.stderr.strip()) for done in tries])
        return "the running copy is never asked" if all(done.returncode for done in tries) else None


conclude(case)
