"""`expiring` keeps a core and its memory long after its verdict. The control has no dated rule.

With --retry, which takes minutes, the auditor asks again after each reply, until the node has run out of memory.
"""

import sys
import time

from _stress import CONTROL, SITE, conclude, cpu_seconds, deaths, form, load, pids, send, told
from cluster import alive, running


def name(i):
    return f"E-{i:06} " + "BRACKET, SUPPORT, FORWARD, LEFT; " * 3 + "REV A"


COUNT = 250_000
with running(["acme", "beta"], 2, "-Xmx512m") as cluster:
    nodes = pids(cluster)
    pid = nodes[cluster.peers["acme"]["primary"]]
    load(
        cluster,
        "beta",
        part=([name(i)] for i in range(COUNT)),
        raw=([name(i)] for i in range(COUNT // 10, COUNT)),
        site_certificate=[["beta", *SITE]],
        bom=([name((i - 1) // 10), name(i), "beta", 1] for i in range(1, COUNT)),
    )
    load(cluster, "acme", part=[["TOP"]], site_certificate=[["acme", *SITE]], bom=[["TOP", name(0), "beta", 1]])
    rule = 'accepted("ISO 9001").' if CONTROL else 'accepted("ISO 9001") :- today <= 2090-12-31.'
    cluster.put_rules("acme", send(cluster, "acme", "GET", "/rules")[1].decode() + rule + "\n")
    deadline_ms = 10_000
    for _ in range(12 if "--retry" in sys.argv else 1):
        _, verdict, _ = answer = form(cluster, "acme", "expiring", deadline_ms, part="TOP", days=3_650)
        print("expiring:", told(*answer), flush=True)
        if verdict["status"] == "complete" or not alive(pid):
            break
        if verdict["status"] != "incomplete":
            deadline_ms = 30_000
    time.sleep(10)
    if not (bug := deaths(cluster, nodes)):
        before = cpu_seconds(pid)
        time.sleep(5)
        spent = cpu_seconds(pid) - before
        bug = spent > 3 and f"over 10 s after the last verdict, the node used {spent:.0f} s of CPU in 5 s"
conclude("a form's work ends with its verdict, and the node lives", bug)
