#!/usr/bin/env python3
"""While one copy of each peer is well, a query at a live node should complete (P34), and a fault is not load (P52).

Here one node's reads of its disk hang, as on a failing disk; `strace` holds them back, so this needs it and the right to trace.
That node still answers pings, so no query turns to the other copy. They end with `deadline`, or get 429 at their deadline,
even those for another peer that need no read of that disk.
"""

import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import Refused, running  # noqa: E402

ROWS = 50_000


def outcome(cluster, at, text):
    start = time.monotonic()
    try:
        answer = cluster.query(at, text, deadline_ms=10_000)
        result = answer.status if answer.status != "incomplete" else ", ".join(f"{gap['peer']} {gap['reason']}" for gap in answer.missing)
    except Refused as refusal:
        result = str(refusal.status)
    print(f"at {at}, {text} gave: {result}, after {time.monotonic() - start:.1f} s")
    return result


def main():
    if not shutil.which("strace"):
        print("not set up: there is no strace")
        return 2
    with running(["a", "b", "supplier", "neighbour"], 4, "-Xmx256m -XX:ActiveProcessorCount=1") as cluster:
        node = cluster.peers["supplier"]["primary"]  # it also has the replica of b
        for peer in cluster.peers:
            cluster.put_rules(peer, ".decl fact(n: int, m: int). .export fact.")
        cluster.load_csv("supplier", "fact", ("n,m\n" + "".join(f"{n},{n * 7919}\n" for n in range(ROWS))).encode())
        cluster.signal(node, signal.SIGTERM)  # so that the facts are on the disk, and in no cache
        time.sleep(3)
        cluster.up()
        time.sleep(3)
        for at in ("a", "b"):
            cluster.query(at, "?- fact@b(1, M).")
        trace = cluster.folder / "strace.txt"
        with subprocess.Popen(["strace", "-qf", "-o", trace, "-p", str(cluster.pid(node)), "-e", "trace=pread64",
                               "-e", "inject=pread64:delay_enter=14s"]) as tracer, ThreadPoolExecutor() as pool:
            time.sleep(1)
            asked = [pool.submit(outcome, cluster, "a", "?- C = count { N : fact@supplier(N, _) }.")]
            time.sleep(1)
            asked.append(pool.submit(outcome, cluster, "a", "?- fact@b(1, M)."))
            results = [each.result() for each in asked]
            tracer.send_signal(signal.SIGINT)
        if not trace.exists() or "pread64(" not in trace.read_text():
            print("not set up: no read was held back")
            return 2
    failed = sum(result != "complete" for result in results)
    print(f"BUG: {failed} of {len(results)} queries failed, with a healthy copy of each peer in reach" if failed else "ok: the queries failed over")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
