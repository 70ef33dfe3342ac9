#!/usr/bin/env python3
"""RECOVERS: a copy with an empty disk is filled from its partner, and writes resume with no operator.

One peer has had seven writes of 8 MB, and the link carries about 200 Mbit/s. The catch-up queues eight frames at once, however
large they are. That is more than `links.backlog` allows, so the sender drops the link and all that waits, redials, and does the
same again, for ever. The replica never serves, and the peer never takes another write.
"""

import contextlib
import os
import shutil
import socket
import sys
import threading
import time
import traceback
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import running
from common import await_serving, configure, log_of, port_of, random_text, stop

BYTES_A_SECOND = 25_000_000


def relay(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            sink.sendall(data)
            time.sleep(len(data) / BYTES_A_SECOND)
    for each in (source, sink):
        with contextlib.suppress(OSError):
            each.shutdown(socket.SHUT_RDWR)


def proxy(listener, target):
    while True:
        near, _ = listener.accept()
        try:
            far = socket.create_connection(("127.0.0.1", target))
        except OSError:
            near.close()
            continue
        for ends in ((near, far), (far, near)):
            threading.Thread(target=relay, args=ends, daemon=True).start()


def main():
    with running(["a"], 2, "-Xmx512m") as cluster:
        cluster.put_rules("a", ".decl note(id: int, body: text).")
        for number in range(7):
            cluster.write("a", {"note": [[number * 1000 + row, random_text(8000)] for row in range(1000)]})
        for index, node in enumerate(cluster.nodes):
            stop(cluster, node)
            inner = port_of(cluster, "n0") + 6 + index
            configure(cluster, node, f"links.port = {inner}")
            listener = socket.create_server(("127.0.0.1", port_of(cluster, node) + 1))
            threading.Thread(target=proxy, args=(listener, inner), daemon=True).start()
        shutil.rmtree(cluster.node_folder("n1") / "data")
        for node in cluster.nodes:
            cluster.start_node(node)
        has_recovered = await_serving(cluster, 60)
        drops = log_of(cluster, "n0").count("more waits to be sent than links.backlog allows")
        state = cluster.call("a", "GET", "/status", copy="replica")["state"]
        return not has_recovered, f"56 MB to catch up: the replica is {state}, and the primary has dropped the link {drops} times"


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
