#!/usr/bin/env python3
"""A client with no token must not be able to stop a node.

On each of 1,500 connections it sends one request that takes a moment, and behind it 54 KB of tiny pipelined ones.
The server decodes and queues them all, outside any budget, and the node exits with OutOfMemoryError.
"""

import contextlib
import os
import resource
import socket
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


def allow_many_sockets():
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    assert most >= 9000, "this case needs a limit of 9,000 open files"
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


def main():
    allow_many_sockets()
    requests = b"GET /metrics HTTP/1.1\r\nHost: a\r\n\r\n" * 20 + b"GET / HTTP/1.1\r\n\r\n" * 3000
    with running(["a"], 2, "-Xmx512m") as cluster, contextlib.ExitStack() as sockets:
        pid = cluster.pid("n1")
        address = ("127.0.0.1", port_of(cluster, "n1"))
        for connection in [sockets.enter_context(socket.create_connection(address, 5)) for _ in range(1500)]:
            with contextlib.suppress(OSError):
                connection.sendall(requests)
        for _ in range(60):
            if not alive(pid):
                return True, f"1,500 connections with no token stopped the node: {log_of(cluster, 'n1').strip().splitlines()[-1]}"
            time.sleep(1)
        sockets.close()
        is_back = await_serving(cluster, 20)
        return not is_back, f"afterwards the node {'serves' if is_back else 'does not serve'}"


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
