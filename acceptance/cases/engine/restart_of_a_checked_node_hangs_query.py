#!/usr/bin/env python3
"""A query hangs until its deadline, with every node up and serving, if a node that it had only checked restarts before the query first calls it.

A loop through b, c and d is learnt as a path, and a write then cuts it before d. The query follows the loop, so d's node answers a check and is not called.
The query then computes at b for a while, during which d's node is killed and comes back, and at last it asks b, c and d for one fact each.
It should complete, as it does with no restart. Instead the origin relays the call without the attempt's terms, since it "has heard from" that node;
the new process drops the bundle without a word, and the verdict at the deadline blames d.

`query.sort-above = 2` makes these 8 nodes relay batches, as any consortium of over 16 nodes does by default.
"""
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import Cluster, Refused, default_launcher, free_ports

PEERS = ["a", "w", "b", "x", "c", "y", "d", "z"]  # a on n0, b on n2, c on n4, d on n6
LOOP, WORK_SECONDS = 60, 18
RULES = """
.decl bom(assembly: text, part: text, supplier: text).
.decl n(x: int).
.export source, none, one.
source(A, P, M) :- bom(A, P, M).
source(A, P, M) :- bom(A, C, S), source@S(C, P, M).
.mode none(+, ?).
none(Size, N) :- N = count { A : n(A), A < Size, n(B), n(C), A + B + C < 0 }.
one(1).
"""
QUERY = """maker(b). maker(c). maker(d).
?- Parts = count { P, Q : source@b("L0", P, Q) }, Size = %d + Parts - Parts, none@b(Size, N), maker(M), one@M(X)."""


def metric(cluster, node, name):
    text = urllib.request.urlopen(cluster.nodes[node]["url"] + "/metrics", timeout=10).read().decode()
    return float(re.search(rf"^peerlog_{name}\S* (\S+)", text, re.M)[1])


def is_serving(cluster, peer):
    try:
        return cluster.call(peer, "GET", "/status", timeout=2)["state"] == "serving"
    except (OSError, Refused):
        return False


def run(cluster):
    for peer in "abcd":
        cluster.put_rules(peer, RULES)
    for i, peer in enumerate("bcd"):
        cluster.write(peer, add={"bom": [[f"L{k}", f"L{(k + 1) % LOOP}", "bcd"[(k + 1) % 3]] for k in range(i, LOOP, 3)]})
    cluster.write("b", add={"n": [[i] for i in range(1000)]})
    for _ in range(60):
        cluster.query("a", '?- source@b("L0", P, M).')
        if metric(cluster, "n6", "paths_starts") > 0:
            break
        time.sleep(0.5)
    else:
        print("could not set the case up: the loop was not learnt")
        return 2
    cluster.write("c", remove={"bom": [["L1", "L2", "d"]]})

    cluster.query("a", "?- none@b(20, N).")
    size = min(1000, int(WORK_SECONDS * 40 / cluster.query("a", "?- none@b(40, N).").seconds))
    control = cluster.query("a", QUERY % 1)
    print(f"with no restart and little work: {control.status}, {len(control.rows)} rows")

    checks, answers = metric(cluster, "n6", "paths_checks"), []
    start = time.monotonic()
    asker = threading.Thread(target=lambda: answers.append(cluster.query("a", QUERY % size, deadline_ms=4000 * WORK_SECONDS)))
    asker.start()
    time.sleep(1.5)
    was_checked = metric(cluster, "n6", "paths_checks") > checks
    cluster.signal("n6")
    time.sleep(0.5)
    cluster.start_node("n6")
    while not is_serving(cluster, "d") and asker.is_alive():
        time.sleep(0.2)
    was_in_time = asker.is_alive()
    print(f"d's node was checked: {was_checked}; it was killed, and serves again {time.monotonic() - start:.1f} s into the query")
    asker.join()
    answer = answers[0]
    print(f"{answer.status} after {answer.seconds:.1f} s and {answer.stats.get('attempts')} attempt(s), rows {answer.rows}, missing {answer.missing}")
    if answer.status == "incomplete" and len(answer.rows) == 2 and answer.missing[0]["peer"] == "d":
        print("BUG: the query waited until its deadline for a node that was up and serving")
        return 1
    if control.status != "complete" or not was_checked or not was_in_time or answer.status != "complete":
        print("could not set the case up")
        return 2
    print("ok")
    return 0


def main():
    scratch = Path(tempfile.mkdtemp(prefix="peerlog-"))
    (scratch / "peers.txt").write_text("\n".join(PEERS) + "\n")
    subprocess.run([default_launcher(), "cluster", "init", scratch / "cluster", "--peers", scratch / "peers.txt",
                    "--base-port", str(free_ports(4 * len(PEERS)))], check=True, stdout=subprocess.DEVNULL)
    cluster = Cluster(scratch / "cluster", java_options="-Xmx256m")
    for node in cluster.nodes:
        with open(cluster.node_folder(node) / "node.conf", "a") as conf:
            conf.write("\nquery.sort-above = 2\n")
    try:
        cluster.up()
        return run(cluster)
    finally:
        cluster.down()
        shutil.rmtree(scratch, ignore_errors=True)


sys.exit(main())
