#!/usr/bin/env python3
"""A client with no token must not be able to stop a node.

It opens fewer connections than `http.connections` allows, at leisure, and on each sends 25 KB of tiny headers and no blank line.
Each then holds about 400 KB of heap, where the node allows for 128 KB, and the node exits with OutOfMemoryError.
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
    unfinished = b"GET /healthz HTTP/1.1\r\nHost: a\r\n" + b"a:b\r\n" * 5000
    with running(["a"], 2, "-Xmx512m") as cluster, contextlib.ExitStack() as sockets:
        pid, opened = cluster.pid("n1"), 0
        until = time.monotonic() + 60
        while opened < 3000 and alive(pid) and time.monotonic() < until:
            with contextlib.suppress(OSError):
                sockets.enter_context(socket.create_connection(("127.0.0.1", port_of(cluster, "n1")), 5)).sendall(unfinished)
                opened += 1
            time.sleep(0.003)
        for _ in range(35):
            if not alive(pid):
                return True, f"{opened} connections with no token stopped the node: {log_of(cluster, 'n1').strip().splitlines()[-1]}"
            time.sleep(1)
        sockets.close()
        is_back = await_serving(cluster, 20)
        return not is_back, f"after {opened} connections the node {'serves' if is_back else 'does not serve'}"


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
