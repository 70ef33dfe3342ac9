"""B892: the read-only form of an owner's token revokes tokens at a replica, for good.

The control sends the same request to the primary.
"""

from _access import CONTROL, conclude, new_token, read_only, send, small
from common import await_serving, stop

with small(["acme"]) as cluster:
    cluster.put_rules("acme", ".decl f(k: text).\n.export f.")
    dana = new_token(cluster, "acme", "dana", "auditor")
    harmless = read_only(cluster.peers["acme"]["owner_token"])
    status, reply = send(
        cluster, "acme", "DELETE", "/tokens/" + dana["id"], token=harmless, copy="primary" if CONTROL else "replica"
    )
    print("the revocation:", status, reply)

    replica = cluster.peers["acme"]["replica"]
    stop(cluster, replica)
    cluster.start_node(replica)
    if not await_serving(cluster, 60):
        raise RuntimeError("the replica did not come back")
    got = {
        copy: send(cluster, "acme", "POST", "/query", {"query": "?- f(K)."}, token=dana["token"], copy=copy)[0]
        for copy in ("primary", "replica")
    }
    conclude("a read-only form changes nothing, so dana gets 200 at both copies", got, set(got.values()) == {200})
