#!/usr/bin/env python3
"""A complete answer's versions, given back as `as_of`, should repeat it while one copy of each peer serves (P7, P20, P34).

The replica shows a write before the primary knows that it has it. Here the replica answers at that version and is then lost.
The primary is serving and has the write on its disk, but answers 503, and other members call the peer `unreachable`.
"""

import contextlib
import json
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import Refused, running  # noqa: E402

QUERY = "?- fact@acme(N)."


def outcome(cluster, at, versions):
    try:
        answer = cluster.query(at, QUERY, deadline_ms=5000, as_of=versions)
        return sorted(answer.rows) if answer.status == "complete" else f"{answer.status} {json.dumps(answer.missing)}"
    except Refused as refusal:
        return f"{refusal.status} {refusal.error['message']}"


def main():
    with running(["acme", "unused", "other"], 3, "-Xmx256m") as cluster:
        primary, replica = cluster.peers["acme"]["primary"], cluster.peers["acme"]["replica"]
        cluster.put_rules("acme", ".decl fact(n: int). .export fact.")
        cluster.write("acme", add={"fact": [[1]]})
        try:
            cluster.signal(replica, signal.SIGSTOP)
            time.sleep(0.2)
            with contextlib.suppress(Refused):
                cluster.write("acme", add={"fact": [[2]]})  # 503, and the entry waits in the replica's socket
            time.sleep(0.5)
            cluster.signal(primary, signal.SIGSTOP)
            cluster.signal(replica, signal.SIGCONT)
            time.sleep(1)
            first = cluster.query("acme", QUERY, deadline_ms=5000, copy="replica")
        finally:
            cluster.signal(replica, signal.SIGKILL)
            time.sleep(0.2)
            cluster.signal(primary, signal.SIGCONT)
        if first.status != "complete":
            print(f"not set up: the replica's answer was {first.status}")
            return 2
        time.sleep(4)
        state = cluster.call("acme", "GET", "/status")["state"]
        again = {at: outcome(cluster, at, first.versions) for at in ("acme", "other")}
    print(f"the replica answered {sorted(first.rows)} at {first.versions}, and was lost; the primary is {state}")
    for at, result in again.items():
        print(f"repeated at {at}: {result}")
    wrong = [at for at, result in again.items() if result != sorted(first.rows)]
    print(f"BUG: the complete answer can't be repeated at {' or '.join(wrong)}" if wrong else "ok: the answer is repeated")
    return 1 if wrong else 0


if __name__ == "__main__":
    sys.exit(main())
