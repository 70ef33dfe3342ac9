#!/usr/bin/env python3
"""With `--auditor`, an owner's token must read no private relation. The control names the peer by `--cluster` alone."""

from _clients import CONTROL, SMALL_HEAP, conclude, url_of
from cluster import running
from common import peerlog


def case() -> str | None:
    with running(["acme"], 2, SMALL_HEAP) as cluster:
        cluster.put_rules("acme", ".decl price(k: text).\n.decl f(k: text).\n.export f.")
        cluster.write("acme", add={"price": [["SECRET"]], "f": [["WIRE"]]})
        folder, token = ("--cluster", cluster.folder), ("--token", cluster.peers["acme"]["owner_token"])
        for way in [folder] if CONTROL else [("--url", url_of(cluster, "acme"), *token), (*folder, *token)]:
            peerlog("query", *way, "--at", "acme", "--auditor", "?- f(K).")
            if "SECRET" in peerlog("query", *way, "--at", "acme", "--auditor", "?- price(K).", must=False).stdout:
                return f"with {way[0]}, --auditor reads a private relation"
        return None


conclude(case)
