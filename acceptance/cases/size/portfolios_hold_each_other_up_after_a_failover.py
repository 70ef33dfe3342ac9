"""Five large portfolios run at one node, and one copy of their supplier is killed. They then wait for each other, until one ends with `limit`.

The supplier's other copy serves throughout. In the control, nothing is killed.
"""

import time

from _portfolio import fill, is_right
from _size import CONTROL, ask, conclude, metrics, one_core_nodes, together

PORTFOLIOS = 5
OVER_HALF_MIB = 112  # Requests may hold about 186 MiB of this heap.


def cpu_seconds(pid):
    with open(f"/proc/{pid}/stat") as stat:
        fields = stat.read().rsplit(") ", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / 100


def fault(cluster):
    """Waits until the walks have grown, and kills the copy of the mill that works for them."""
    time.sleep(12)
    for _ in range(200):
        if metrics(cluster, "n0")["peerlog_request_memory_bytes"] > OVER_HALF_MIB << 20:
            break
        time.sleep(0.1)
    else:
        return
    before = {node: cpu_seconds(cluster.pid(node)) for node in ("n2", "n3")}
    time.sleep(1)
    busiest = max(before, key=lambda node: cpu_seconds(cluster.pid(node)) - before[node])
    if not CONTROL:
        cluster.signal(busiest)
        time.sleep(5)
        used = cpu_seconds(cluster.pid("n0"))
        time.sleep(10)
        print(
            f"killed {busiest}; from 5 to 15 s later, the asked node used {cpu_seconds(cluster.pid('n0')) - used:.1f} s of its core"
        )


def portfolio(cluster, delay):
    time.sleep(delay)
    return ask(cluster, "acme", "portfolio", 150, keep=True)


with one_core_nodes(["acme", "beta", "mill"], 4, "512m", "--twins=0:1,2:3") as cluster:
    fill(cluster, 1_000_000)
    *answers, _ = together(*[lambda i=i: portfolio(cluster, i / 2) for i in range(PORTFOLIOS)], lambda: fault(cluster))
for each in answers:
    print("portfolio:", each)
admitted = [each for each in answers if not each.status.startswith("HTTP 429")]
if len(admitted) < 3:
    raise RuntimeError("too few were admitted")
conclude(
    "each admitted portfolio is complete, with one finding",
    next((str(each) for each in admitted if not is_right(each)), None),
)
