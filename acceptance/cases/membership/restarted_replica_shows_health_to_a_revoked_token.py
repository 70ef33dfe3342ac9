#!/usr/bin/env python3
"""An owner's token is revoked while the replica is down. The replica then starts while the primary is down."""

from _moves import CONTROL, Moves, finish
from world import eventually


def case():
    with Moves(copies=2) as w:
        primary, replica = w.begin()
        leaver = w.token(primary, "leaver", role="owner")
        w.http(primary, "x", "POST", "/tokens", {"name": "outside-counsel", "role": "auditor", "expires_in_s": 86400})
        if not CONTROL:
            w.stop(replica)
        print("revoked:", w.http(primary, "x", "DELETE", "/tokens/" + leaver["id"]))
        for node in list(w.procs):
            w.stop(node)
        w.start(replica)
        if not eventually(lambda: w.http(replica, "x", "GET", "/status")[0], 40):
            raise RuntimeError("the replica did not start")
        replies = {path: w.http(replica, "x", "GET", path, token=leaver["token"]) for path in ("/tokens", "/health")}
        print(replies)
        return "outside-counsel" in replies["/health"][1] and "the revoked token reads the names and ids of tokens"


finish(case)
