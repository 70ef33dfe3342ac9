"""B1551: what a copy disclosed is missing with no gap, once the peer is back on nodes that held it before.

x gets a second replica, an auditor reads there, and the replica is dropped. With --move the replica moves and comes back.
In the control, x ends on a node that is new to it.
"""

import sys

from _operations import Site, main
from world import eventually


def place(w: Site, *nodes: str) -> None:
    third = ["--second-replica", w.dir(nodes[2])] if nodes[2:] else []
    w.cli("authority", "place", w.auth, w.sign(*nodes[:2], *third))
    for node in w.port:
        w.install(node)
    left = [node for node in w.port if node not in nodes]
    if not eventually(lambda: all(w.http(node, "x", "GET", "/status")[0] == 404 for node in left), 40):
        raise RuntimeError("a former copy stays")
    w.need(*nodes)


def read(w: Site, node: str, relation: str) -> None:
    if not eventually(lambda: w.query(node, text=f"?- {relation}(P).", token=w.peers["x"]["auditor_token"])[1], 40):
        raise RuntimeError(f"{node} gives no rows")


def case(trigger: bool) -> str | None:
    with Site() as w:
        w.up()
        for node in ("n2",) if trigger else ("n2", "n3"):
            w.cli("authority", "admit", w.auth, w.request(node))
            w.install(node, True)
            w.start(node)
        w.rules("n0", "bill(1). harmless(1). .export bill. .export harmless.")
        for node in ("n0", "n1"):
            read(w, node, "harmless")
        place(w, *(("n0", "n2") if "--move" in sys.argv else ("n0", "n1", "n2")))
        read(w, "n2", "bill")
        last = ("n0", "n1" if trigger else "n3")
        place(w, *last)
        for node in last:
            read(w, node, "harmless")
        logs = "".join(w.http(node, "x", "GET", "/disclosures")[1] for node in last)
        print(logs)
        if "harmless" not in logs:
            raise RuntimeError("the logs can't be read")
        return None if '"bill"' in logs or '"lost"' in logs else "the copies' logs have neither the read nor a gap"


main(case)
