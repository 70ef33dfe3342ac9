"""While a mill serves audits, one customer's load keeps it from probing its own small write for minutes.

Each of the customer's assemblies has one of the mill's kits, and each kit has 1,000 of the mill's own parts below it.
Once the customer's probes arrive, the mill closes a loop of 36 parts with one write. Ten small audits a second run meanwhile.
The loop's two other members pass probes on but start none, as once the rounds after their own loads are over.
In the control, the customer loads nothing.
"""

import threading
import time

from _size import CONTROL, ask, conclude, load, metrics, one_core_nodes
from common import await_serving, configure, eventually, stop

KITS, BELOW, LOOP, SECONDS = 100_000, 1000, 36, 30
OTHERS = [f"p{i}" for i in range(2)]
MAKERS = [OTHERS[i % 2] if i % 6 else "mill" for i in range(LOOP)]


def total(name, nodes=None):
    return int(sum(metrics(cluster, node).get(f"peerlog_paths_{name}", 0) for node in nodes or cluster.nodes))


def write_steps(maker):
    steps = [i for i in range(LOOP) if MAKERS[i] == maker]
    lines = [[f"L-{i}", f"L-{(i + 1) % LOOP}", MAKERS[(i + 1) % LOOP], 1] for i in steps]
    cluster.write(maker, add={"part": [[f"L-{i}"] for i in steps], "bom": lines})


def audit_until(done):
    while not done.wait(0.1):
        ask(cluster, "mill", "upstream", 10, part="SMALL")


with one_core_nodes(["prime", "mill", *OTHERS], 4, "512m") as cluster:
    for node in (cluster.peers[peer]["primary"] for peer in OTHERS):
        stop(cluster, node)
        configure(cluster, node, "paths.probe = false")
        cluster.begin(node)
    if not await_serving(cluster, 60):
        raise RuntimeError("the nodes did not serve again")
    home = [cluster.peers["mill"]["primary"]]
    for peer in OTHERS:
        load(cluster, peer, part=[["BOLT"]], raw=[["BOLT"]])
        write_steps(peer)
    raws = [["BOLT"]] + [[f"R-{i}"] for i in range(BELOW)]
    load(
        cluster,
        "mill",
        part=[["BASE"], *raws] + [[f"K-{i}"] for i in range(KITS)],
        raw=raws,
        bom=[["BASE", part, "mill", 1] for (part,) in raws] + [[f"K-{i}", "BASE", "mill", 1] for i in range(KITS)],
    )
    cluster.write("mill", add={"part": [["SMALL"]], "bom": [["SMALL", "BOLT", peer, 1] for peer in OTHERS]})
    time.sleep(8)
    done = threading.Event()
    threading.Thread(target=audit_until, args=[done], daemon=True).start()
    if not CONTROL:
        at_prime = [cluster.peers["prime"]["primary"]]
        before = total("probes_total", at_prime)
        load(
            cluster,
            "prime",
            part=[[f"A-{i}"] for i in range(KITS)],
            bom=[[f"A-{i}", f"K-{i}", "mill", 1] for i in range(KITS)],
        )
        if not eventually(lambda: total("probes_total", at_prime) > before + KITS // 10, 60):
            raise RuntimeError("the customer sent no probes")
    time.sleep(2)
    if total("links"):
        raise RuntimeError("some chain was known before the write")
    steps, began = total("probes_total", home), time.monotonic()
    write_steps("mill")
    is_known = eventually(lambda: total("links") >= LOOP, SECONDS)
    took = time.monotonic() - began
    print(
        f"{total('links')} links after {took:.0f} s, in which the mill's node took {total('probes_total', home) - steps} steps"
    )
    time.sleep(2)
    answer = cluster.query("p1", '?- source("L-1", P, M).')
    done.set()
    print(f"the loop's first audit: {answer.status}, {len(answer.rows)} rows, {answer.stats.get('hops')} hops")
conclude("the loop is known within seconds", not is_known and f"it was not known after {took:.0f} s")
