#!/usr/bin/env python3
"""Python's `load` must give up on a primary that has fallen silent.

The primary is paused, which is how a machine that has lost power looks. The control kills it, which closes its port.
"""

import signal
import threading
import time

from _clients import CONTROL, SMALL_HEAP, conclude, python_client
from cluster import running

peerlog = python_client()
PATIENCE = 75


def case():
    with running(["acme"], 2, SMALL_HEAP) as cluster:
        cluster.put_rules("acme", ".decl f(k: text).")
        rows = cluster.folder / "f.csv"
        rows.write_text("k\n" + "".join(f"row-{i}\n" for i in range(1_000_000)))
        acme, primary, ended = peerlog.connect("acme", cluster=cluster.folder), cluster.peers["acme"]["primary"], []

        def load():
            try:
                ended.append(acme.load(rows))
            except peerlog.PeerlogError as failure:
                ended.append(failure)

        loading = threading.Thread(target=load, daemon=True)
        loading.start()
        while not cluster.call("acme", "GET", "/load")["loads"]:
            if ended:
                raise RuntimeError(f"the load ended before the fault: {ended}")
        cluster.signal(primary, signal.SIGKILL if CONTROL else signal.SIGSTOP)
        began = time.monotonic()
        loading.join(PATIENCE)
        outcome = list(ended)
        print(
            f"expected UnavailableError within {PATIENCE} s; got {outcome or 'nothing'} after {time.monotonic() - began:.0f} s"
        )
        if not CONTROL:
            cluster.signal(primary, signal.SIGKILL)
        return None if outcome else "the load is still waiting, and would for an hour"


conclude(case)
