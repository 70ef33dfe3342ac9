"""A query whose `as_of` names a forgotten version of the asked peer gets no columns, no id and no line in the log.

In the control, the forgotten version is another peer's.
"""

import json
import sys

from cluster import running
from common import eventually, log_of


def main(cluster):
    gone = "b" if "--control" in sys.argv else "a"
    for peer in cluster.peers:
        cluster.put_rules(peer, ".decl f(k: text).\n.export f.\n")
        cluster.write(peer, {"f": [["x"]]})
    cluster.call(gone, "POST", "/forget", b'{"before": 2}')
    with cluster.request(
        "a", "POST", "/query", json.dumps({"query": "?- f(K), f@b(K).", "as_of": {gone: 1}}).encode(), token="auditor"
    ) as response:
        first, *_, verdict = map(json.loads, response)
    logged = "query_id" in verdict and bool(eventually(lambda: verdict["query_id"] in log_of(cluster, "n0"), 5))
    print("expected: the columns ['K'], version_gone, and an id that the origin has logged")
    print(
        f"got:      the columns {first['columns']}, {verdict['missing'][0]['reason']}, the id {verdict.get('query_id')}, logged: {logged}"
    )
    return int(first["columns"] != ["K"] or not logged)


try:
    with running(["a", "b"], 2, "-Xmx256m") as started:
        code = main(started)
except Exception as problem:
    print("could not set the case up:", repr(problem))
    code = 2
sys.exit(code)
