#!/usr/bin/env python3
"""With the primary down, `token revoke` must tell every replica whose address it has.

The peer has three copies, and in the control two.
"""

import json
import shutil
import signal

from _clients import CONTROL, conclude
from world import World, eventually


def case():
    with World(nodes=3) as w:
        if not CONTROL:
            shutil.rmtree(w.c)
            w.cli("cluster", "init", w.c, "--peers", w.top / "p", "--nodes", 3, "--copies", 3, "--base-port", 23000)
            w.peers = json.loads((w.c / "cluster.json").read_text())["peers"]
        primary, *replicas = copies = [
            w.peers["x"][role] for role in ("primary", "replica", "second_replica") if role in w.peers["x"]
        ]
        w.start(*copies)
        w.need(*copies)
        w.rules(primary)
        w.write(primary, "secret")
        leaver = w.token(primary, "leaver")

        def answering():
            return [node for node in replicas if w.query(node, token=leaver["token"])[1] == ["secret"]]

        if not eventually(lambda: answering() == replicas, 20):
            raise RuntimeError("the token does not work at every replica")
        w.stop(primary, signal.SIGKILL)
        urls = ",".join(f"http://127.0.0.1:{w.port[node]}" for node in copies)
        done = w.cli(
            "token",
            "revoke",
            leaver["id"],
            "--at",
            "x",
            "--url",
            urls,
            "--token",
            w.peers["x"]["owner_token"],
            must=False,
        )
        print("the command says:", done.stderr.strip())
        eventually(lambda: not answering(), 15)
        left = answering()
        print(f"expected no replica to answer the revoked token; of {replicas}, these do: {left}")
        return f"{left} still gives rows to the revoked token, 15 s later" if left else None


conclude(case)
