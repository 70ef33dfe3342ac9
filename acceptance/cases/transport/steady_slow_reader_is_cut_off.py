#!/usr/bin/env python3
"""docs/http-api.md: "a complete answer is not cut short for the time that you take to read it."

This client reads ten times a second, 16 KB/s in all. The node sees progress only when a third of the kernel's send buffer has
drained, which takes longer than `http.patience`. So it decides that the client "stopped reading", and the stream ends with no verdict.
"""

import contextlib
import os
import re
import socket
import sys
import time
import traceback
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import running
from common import log_of, port_of, query_request


def main():
    with running(["a"], 2, "-Xmx384m") as cluster:
        cluster.put_rules("a", ".decl n(x: int).\n.export n.")
        cluster.write("a", {"n": [[x] for x in range(1000)]})
        with socket.create_connection(("127.0.0.1", port_of(cluster, "n0")), 60) as connection:
            connection.sendall(query_request(cluster, "a", "?- n(X), n(Y).", 30_000))
            slow_until, received, tail = time.monotonic() + 70, 0, b""
            with contextlib.suppress(ConnectionError):
                while data := connection.recv(1600 if time.monotonic() < slow_until else 1 << 20):
                    received, tail = received + len(data), (tail + data)[-1000:]
                    time.sleep(0.1 if time.monotonic() < slow_until else 0)
        verdict = re.search(rb'"status":"(\w+)"', tail)
        logged = re.findall(r"by auditor: (.*)", log_of(cluster, "n0"))
        status = verdict[1].decode() if verdict else "no verdict"
        return status != "complete", f"a client that never paused for over 0.1 s got {received} bytes and {status}; the node logged {logged}"


if __name__ == "__main__":
    os.environ["PEERLOG_NO_TRAINING"] = "1"
    try:
        is_broken, finding = main()
    except Exception:
        traceback.print_exc()
        print("could not set the case up")
        sys.exit(2)
    print(("BUG: " if is_broken else "ok: ") + finding)
    sys.exit(int(is_broken))
