"""B891: with `Peerlog-Role: auditor`, a loader's token still changes facts.

The control sends an owner's token with the same header.
"""

from _access import CONTROL, conclude, new_token, send, small

with small(["acme"]) as cluster:
    cluster.put_rules("acme", ".decl f(k: text).")
    cluster.write("acme", {"f": [["kept"]]})
    token = "owner" if CONTROL else new_token(cluster, "acme", "nightly", "loader")["token"]
    status, _ = send(
        cluster,
        "acme",
        "POST",
        "/facts",
        {"remove": {"f": [["kept"]]}},
        token=token,
        headers={"Peerlog-Role": "auditor"},
    )
    rows = cluster.query("acme", "?- f(K).", token="owner").rows
    conclude("a refusal, and the row stays", f"HTTP {status}, rows {rows}", status != 200 and rows == [("kept",)])
