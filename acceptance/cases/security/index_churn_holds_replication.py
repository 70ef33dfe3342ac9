#!/usr/bin/env python3
"""A member that has 16 replicas on a node sends each one frame of 590 KB, and hangs up. No other peer on that node can then write.

Should: a member's frames harm only their sender (P90), and SIGTERM closes the stores (P44).
Does: all copies share 16 threads, and a copy keeps its thread until it has applied all the entries that came together. Each entry here
drops an index and builds another. Neither the loss of the link nor a stop ends that.
"""

import signal

from partner import *

ROWS = 20_000
RULES = ".decl f(a: int, b: int, c: int)."


def attack(changes, copies):
    # On three nodes, every third peer from the third has its primary on n2 and its replica on n0, beside p0's primary.
    with running([f"p{n}" for n in range(3 * copies)], 3, java_options="-Xmx1g") as cluster:
        cluster.put_rules("p0", ".decl f(x: int).")
        mal, names = Partner(cluster, "p2"), [f"p{n}" for n in range(2, 3 * copies, 3)]
        facts = b"\2\1" + blob("f") + b"\1" + varint(ROWS) + b"".join(row(n, n, n) for n in range(ROWS))
        for mal.name in names:
            mal.meet()
            mal.serve(0)
            mal.say(ENTRIES, varint(2) + entry(1, b"\3" + blob(RULES)) + entry(2, facts))
            mal.hear(CONFIRM)
        churn = varint(changes) + b"".join(entry(3 + n, b"\3" + blob(f"{RULES} .index f({'bc'[n % 2]}).")) for n in range(changes))
        for mal.name in names:
            mal.say(ENTRIES, churn)
        time.sleep(4)
        mal.hang_up()
        time.sleep(5)
        began = time.monotonic()
        try:
            written = cluster.write("p0", {"f": [[1]]}, timeout=45)
        except (OSError, Refused) as failure:
            written = failure
        print(f"{copies} frames of {len(churn)} bytes: p0's write gave {written!r} after {time.monotonic() - began:.1f} s")
        pid, began = cluster.pid("n0"), time.monotonic()
        cluster.signal("n0", signal.SIGTERM)
        while alive(pid):
            time.sleep(0.1)
        print(f"SIGTERM took {time.monotonic() - began:.1f} s:", log_of(cluster, "n0").splitlines()[-1])
        return isinstance(written, int) and "halted" not in log_of(cluster, "n0")


def case():
    copies = int(os.environ.get("COPIES", 16))
    require(attack(2, copies), "the control fails")
    return None if attack(10_000, copies) else "after the member had hung up, its entries still held the node's replication threads"


main(case)
