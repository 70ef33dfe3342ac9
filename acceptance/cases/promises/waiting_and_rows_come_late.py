#!/usr/bin/env python3
"""A query that waits for a peer that is down should say so within a second (P46), and rows should be sent within about 30 ms
of being found (P56). Here both copies of a supplier fall silent, on an otherwise idle cluster. The origin's own row and the
word of waiting both come after more than a second.
"""

import json
import signal
import statistics
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import running  # noqa: E402

QUERY = "r(N) :- fact(N). r(N) :- fact@supplier(N). ?- r(N)."


def first_lines(cluster):
    """When each kind of line first came."""
    times, start = {}, time.monotonic()
    with cluster.request("acme", "POST", "/query", json.dumps({"query": QUERY, "deadline_ms": 2800}).encode(), token="auditor") as response:
        for line in filter(bytes.strip, response):
            times.setdefault(next(iter(json.loads(line))), time.monotonic() - start)
    return times


def main():
    with running(["acme", "unused", "supplier"], 4, "-Xmx256m") as cluster:
        for number, peer in enumerate(["acme", "supplier"]):
            cluster.put_rules(peer, ".decl fact(n: int). .export fact.")
            cluster.write(peer, add={"fact": [[number]]})
        nodes, trials = [cluster.peers["supplier"][copy] for copy in ("primary", "replica")], []
        for _ in range(5):
            for _ in range(100):
                cluster.query("acme", QUERY)
            try:
                for node in nodes:
                    cluster.signal(node, signal.SIGSTOP)
                time.sleep(0.1)
                trials.append(first_lines(cluster))
            finally:
                for node in nodes:
                    cluster.signal(node, signal.SIGCONT)
            time.sleep(3)
    late = []
    for kind, bound in (("waiting", 1.05), ("rows", 0.25)):
        times = [trial.get(kind, 99) for trial in trials]
        print(f"first `{kind}` line after", ", ".join(f"{seconds:.2f}" for seconds in times), "s")
        late += [kind] * (statistics.median(times) > bound)
    print(f"BUG: {' and '.join(late)} came late" if late else "ok")
    return 1 if late else 0


if __name__ == "__main__":
    sys.exit(main())
