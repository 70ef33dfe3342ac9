#!/usr/bin/env python3
"""A copy that is rebuilt on an empty disk shows a disclosure log with no entry and no gap, so it looks as if nobody had ever read it (P92)."""

import shutil
import signal
import time

from member import main, require, running
from common import stop


def case():
    with running(["a"], 2, "-Xmx256m") as cluster:
        cluster.put_rules("a", '.export f.\nf("secret").')

        def log_after(wipe):
            require(cluster.query("a", "?- f(X).").rows, "no answer")
            time.sleep(1)
            stop(cluster, "n0", signal.SIGKILL)
            if wipe:
                shutil.rmtree(cluster.node_folder("n0") / "data")
            cluster.up()
            return [line for copy in ("primary", "replica") for line in cluster.call("a", "GET", "/disclosures", copy=copy)["disclosures"]]

        require(any("lost" in line for line in log_after(False)), "a crash alone leaves no gap")
        return None if log_after(True) else "two answers left, and the two copies' logs have no entry and no gap"


main(case)
