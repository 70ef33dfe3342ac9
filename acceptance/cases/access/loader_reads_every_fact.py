"""B890: a loader's token reads every stored row, private relations too, from the samples of dry runs.

The control asks for the same rows with a query.
"""

from _access import CONTROL, conclude, disclosures, must, new_token, send, small, standard_rules

PRICES = {(f"P-{i:04}", 1000 + i) for i in range(300)}

with small(["acme"]) as cluster:
    cluster.put_rules("acme", standard_rules() + "\n.decl price(part: text, cents: int).\n")
    version = cluster.write("acme", {"price": [list(row) for row in PRICES]})
    loader = new_token(cluster, "acme", "nightly", "loader")["token"]

    seen = set()
    while True:
        if CONTROL:
            status, reply = send(cluster, "acme", "POST", "/query", {"query": "?- price(P, C)."}, token=loader)
            rows = reply["rows"] if status == 200 else []
        else:
            csv = "part,cents\n" + "".join(f"{part},{cents}\n" for part, cents in seen)
            status, reply = send(cluster, "acme", "PUT", "/facts/price?dry_run=true", csv.encode(), token=loader)
            rows = reply["relations"]["price"].get("sample_removed", []) if status == 200 else []
        if not set(map(tuple, rows)) - seen:
            break
        seen |= set(map(tuple, rows))

    now = must(cluster, "acme", "GET", "/status")["version"]
    conclude(
        "a loader reads none of the 300 private prices",
        f"it read {len(seen & PRICES)}; version {version} is now {now}; {len(disclosures(cluster, 'acme'))} entries in the disclosure log",
        not seen,
    )
