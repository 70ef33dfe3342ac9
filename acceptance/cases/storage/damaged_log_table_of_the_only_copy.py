#!/usr/bin/env python3
"""One bit flips in a table of the primary's replication log, which no query needs. Later the replica's disk is replaced.

The primary has every fact, and should fill its partner. At 534a749 the catch-up met the damage, and the only copy was set aside whole.
"""

import secrets

from _disks import *


def case():
    with running(["a"], 2, "-Xmx256m") as cluster:
        cluster.put_rules("a", RULES)
        cluster.write("a", {"f": [[secrets.token_hex(16)] for _ in range(10_000)]})
        need(until(lambda: len(list(folder(cluster, "n0", "a").glob("db/*.sst"))) == 2, 20), "the primary wrote no tables")
        time.sleep(1)
        table, = (file for file in folder(cluster, "n0", "a").glob("db/*.sst") if b"StringAppend" not in file.read_bytes())
        flip(table, table.stat().st_size // 2)
        stop(cluster, "n1")
        shutil.rmtree(cluster.node_folder("n1") / "data")
        start(cluster, "n1")
        if not serves(cluster, "a", 30):
            return [f"the copies are {states(cluster, 'a')}"]
        return [] if count(cluster, "a", copy="replica") == 10_000 else ["the replica serves without some facts"]


main(case)
