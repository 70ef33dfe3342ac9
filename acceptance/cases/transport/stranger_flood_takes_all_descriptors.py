#!/usr/bin/env python3
"""Clients may have only `http.connections`, which leaves half of the process's descriptors for links and stores.

But a connection is counted only when the event loop gets round to it, and the thread that accepts runs ahead without bound.
So a flood of bare connections, with no token, uses up every descriptor, whatever the limit is. Here it is 8,192.
"""

import collections
import contextlib
import multiprocessing
import os
import resource
import socket
import struct
import sys
import time
import traceback
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import running


def port_of(cluster, node):
    return int(cluster.nodes[node]["url"].rsplit(":", 1)[1])


def log_of(cluster, node):
    return (cluster.node_folder(node) / "node.log").read_text(errors="replace")


def flood(port, seconds):
    held, until = collections.deque(), time.monotonic() + seconds
    while time.monotonic() < until:
        connection = socket.socket()
        connection.settimeout(0.05)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        connection.connect_ex(("127.0.0.1", port))
        held.append(connection)
        if len(held) > 3000:
            held.popleft().close()


def main():
    resource.setrlimit(resource.RLIMIT_NOFILE, (8192, 8192))
    with running(["a"], 2, "-Xmx384m -XX:ActiveProcessorCount=1") as cluster:
        pid, most_open = cluster.pid("n1"), 0
        for thread in os.listdir(f"/proc/{pid}/task"):  # A one-core machine.
            with contextlib.suppress(OSError):
                os.sched_setaffinity(int(thread), {min(os.sched_getaffinity(0))})
        strangers = [multiprocessing.Process(target=flood, args=(port_of(cluster, "n1"), 20)) for _ in range(3)]
        for each in strangers:
            each.start()
        while any([each.is_alive() for each in strangers]):
            most_open = max(most_open, len(os.listdir(f"/proc/{pid}/fd")))
            time.sleep(0.1)
        refusals = log_of(cluster, "n1").count("Too many open files")
        return refusals > 0 or most_open > 6000, (f"with room for about 3,000 connections, the node had up to {most_open} of 8,192 files open, "
                                                  f"and logged 'Too many open files' {refusals} times")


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
