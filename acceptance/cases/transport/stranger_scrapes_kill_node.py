#!/usr/bin/env python3
"""A client with no token must not be able to stop a node.

It asks for /metrics with a 15 KB header and hangs up, with at most 300 connections open. Scrapes run one at a time, and those of clients
that have gone stay in the queue with their requests, in no budget and under no limit. The node exits with OutOfMemoryError.
"""

import collections
import contextlib
import os
import socket
import struct
import sys
import time
import traceback
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import Refused, alive, running


def await_serving(cluster, seconds):
    """Whether every copy serves, in step with its partner, within that time."""
    until = time.monotonic() + seconds
    while time.monotonic() < until:
        with contextlib.suppress(OSError, Refused):
            states = [cluster.call(peer, "GET", "/status", copy=copy, timeout=5)
                      for peer in cluster.peers for copy in ("primary", "replica")]
            if all(each["state"] == "serving" and each.get("paired", True) for each in states):
                return True
        time.sleep(0.3)
    return False


def port_of(cluster, node):
    return int(cluster.nodes[node]["url"].rsplit(":", 1)[1])


def log_of(cluster, node):
    return (cluster.node_folder(node) / "node.log").read_text(errors="replace")


def main():
    request = b"GET /metrics HTTP/1.1\r\nHost: a\r\nX: " + b"x" * 15_000 + b"\r\n\r\n"
    with running(["a"], 2, "-Xmx256m -XX:ActiveProcessorCount=1") as cluster:
        pid, held, sent, until = cluster.pid("n1"), collections.deque(), 0, time.monotonic() + 90
        while time.monotonic() < until and alive(pid):
            with contextlib.suppress(OSError):
                held.append(socket.create_connection(("127.0.0.1", port_of(cluster, "n1")), 10))
                held[-1].setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                held[-1].sendall(request)
                sent += 1
            if len(held) > 300:
                held.popleft().close()
            if sent % 3 == 0:
                time.sleep(0.001)
        for each in held:
            each.close()
        if not alive(pid):
            return True, f"{sent} abandoned scrapes stopped the node: {log_of(cluster, 'n1').strip().splitlines()[-1]}"
        is_back = await_serving(cluster, 20)
        return not is_back, f"after {sent} abandoned scrapes the node {'serves' if is_back else 'does not serve'}"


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
