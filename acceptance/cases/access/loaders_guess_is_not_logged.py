"""B1353: a loader confirms that a bill has a part, and the disclosure log shows no row, or no entry at all.

In the control each dry run is of the plain kind, which adds the very line.
"""

import json

from _access import CONTROL, conclude, disclosures, new_token, send, small, standard_rules

ADD = {"relation": "bom", "mode": "add"}
LINE = ["JET", "PIN", "acme", 4]
GUESSES = {
    "refused": [ADD, ["JET", "PIN", "acme", 1]],
    "where": [{"relation": "bom", "mode": "replace", "where": {"part": "PIN"}}],
}

with small(["acme"]) as cluster:
    cluster.put_rules("acme", standard_rules())
    cluster.write("acme", add={"part": [["JET"]], "bom": [LINE]})
    loader = new_token(cluster, "acme", "feed", "loader")["token"]
    logged = {}
    for name, lines in GUESSES.items():
        body = "".join(json.dumps(line) + "\n" for line in [*([ADD, LINE] if CONTROL else lines), {"end": True}])
        print(name, send(cluster, "acme", "POST", "/load?dry_run=true", body, token=loader))
        logged[name] = sum(entry["tuples"] for entry in disclosures(cluster, "acme")) - sum(logged.values())
    conclude("a row for each guess", logged, all(logged.values()))
