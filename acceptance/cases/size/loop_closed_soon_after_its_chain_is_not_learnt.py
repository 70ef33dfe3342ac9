"""A write that closes a chain which has just been learnt leaves the loop unlearnt, until a later round or an audit.

In the control, the same loop lacks every sixth line, so that no chain is learnt first, and then gets those.
"""

import time

from _size import CONTROL, conclude, metrics
from cluster import running
from common import eventually

PEERS = [f"p{i}" for i in range(36)]
LAST = range(0, 36, 6) if CONTROL else [0]


def total(name):
    return int(sum(metrics(cluster, node).get(f"peerlog_paths_{name}", 0) for node in cluster.nodes))


def write_step(i):
    cluster.write(PEERS[i], add={"part": [["L"]], "bom": [["L", "L", PEERS[(i + 1) % 36], 1]]})


with running(PEERS, 3, "-Xmx400m -XX:TieredStopAtLevel=1") as cluster:
    rules = cluster.command("rules", "standard").stdout
    for peer in PEERS:
        cluster.put_rules(peer, rules)
    time.sleep(5)
    for step in range(36):
        if step not in LAST:
            write_step(step)
    time.sleep(6)
    if not (CONTROL or eventually(lambda: total("links"), 30)):
        raise RuntimeError("the chain was not learnt")
    time.sleep(2)
    before = total("links")
    for step in LAST:
        write_step(step)
    is_known = eventually(lambda: total("links") >= 2 * len(PEERS), 12)
    print(f"{before} links before the write, and {total('links')} after it")
    answer = cluster.query("p7", '?- source("L", P, M).')
    print(f"the loop's first audit: {answer.status}, {len(answer.rows)} rows, {answer.stats.get('hops')} hops")
conclude("both copies of all 36 peers know the loop within seconds", not is_known and "they did not after 12 s")
