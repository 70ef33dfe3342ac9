"""On a link of 2 Mbit/s, one token's large query makes another token's queries for one row end with `deadline`.

Those take a few milliseconds alone, and allow five seconds. In the control, the link is as slow, and nobody asks the large
query. It needs root and `tc`, and makes a network namespace of its own.
"""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import running
from common import outcome

ROWS = 400_000
SMALL = '?- test@mill("P-0000007", Note).'


def sh(command):
    subprocess.run(command, shell=True, check=True)


def slow_down(cluster):
    """Only the links between nodes, each way, with a queue of 0.5 s. Clients are not slowed."""
    listed = [line.split() for line in (cluster.node_folder("n0") / "directory.txt").read_text().splitlines()]
    ends = [(side, words[4]) for words in listed if words[:1] == ["node"] for side in ("sport", "dport")]
    sh("tc qdisc add dev lo root handle 1: htb")
    for number, (side, port) in enumerate(ends, 2):
        sh(f"tc class add dev lo parent 1: classid 1:{number} htb rate 2mbit quantum 1500")
        sh(f"tc qdisc add dev lo parent 1:{number} bfifo limit 125k")
        sh(f"tc filter add dev lo parent 1: protocol ip u32 match ip {side} {port} 0xffff flowid 1:{number}")


def case():
    sh("ip link set lo up mtu 1500 gso_max_segs 1")
    with running(["acme", "idle", "mill"], 4, "-Xmx512m") as cluster, ThreadPoolExecutor(20) as pool:
        cluster.put_rules("mill", ".decl test(part: text, note: text).\n.export test.")
        cluster.load_csv(
            "mill",
            "test",
            ("part,note\n" + "".join(f"P-{n:07},{os.urandom(30).hex()}\n" for n in range(ROWS))).encode(),
        )
        cluster.query("acme", "?- test@mill(Part, Note).", token="owner")
        slow_down(cluster)
        time.sleep(3)
        if [outcome(cluster, "acme", SMALL, deadline_ms=5000) for _ in range(20)][-1] != "complete":
            raise RuntimeError("the small query fails alone")
        if "--control" not in sys.argv:
            large = pool.submit(
                outcome, cluster, "acme", "?- test@mill(Part, Note).", token="owner", deadline_ms=20_000
            )
            large.add_done_callback(lambda done: print("the large query:", done.result()))
        asked = []
        for _ in range(8):
            time.sleep(2)
            asked.append(pool.submit(outcome, cluster, "acme", SMALL, deadline_ms=5000))
        outcomes = [each.result() for each in asked]
        print("the small ones:", outcomes)
        pool.shutdown()
        return any(each != "complete" for each in outcomes)


if not os.environ.get("PEERLOG_CASE_HAS_NETWORK"):
    os.environ["PEERLOG_CASE_HAS_NETWORK"] = "yes"
    if subprocess.run(["unshare", "-n", "true"], check=False).returncode:
        sys.exit(2)
    os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv])
try:
    shows = case()
except Exception as error:
    print(f"could not be set up: {error!r}")
    sys.exit(2)
print("the bug shows" if shows else "all is right")
sys.exit(1 if shows else 0)
