#!/usr/bin/env python3
"""AVAILABLE and RECOVERS: once the network works again, a link comes back, and a query with one copy of each peer in reach completes.

One connection goes silent just as the lower node's ACCEPT is on its way, as when a firewall forgets it. All later connections work.
The higher node gives up and redials, but its offer equals the one that was accepted, so the lower node drops every new connection as a
duplicate, and never probes the dead one. It stays `unreachable` until it has something of its own to send on that link.
"""

import contextlib
import os
import socket
import sys
import threading
import time
import traceback
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import running
from common import await_serving, configure, outcome, port_of, stop

ACCEPT_RECORD_BYTES = 5 + 4 + 1 + 16  # A TLS record with an empty frame.


class Network:
    """Carries the connections to one node. While armed, it silences the first that has both a HELLO and an ACCEPT from n0."""

    def __init__(self, port, target):
        self.listener, self.target = socket.create_server(("127.0.0.1", port)), target
        self.is_armed, self.silenced, self.connections = False, [], 0
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near, _ = self.listener.accept()
            try:
                far = socket.create_connection(("127.0.0.1", self.target))
            except OSError:
                near.close()
                continue
            self.connections += 1
            for ends in ((near, far, False), (far, near, True)):
                threading.Thread(target=self.relay, args=ends, daemon=True).start()

    def relay(self, source, sink, is_from_n0):
        with contextlib.suppress(OSError), source.makefile("rb") as stream:
            while len(header := stream.read(5)) == 5:
                record = header + stream.read(int.from_bytes(header[3:], "big"))
                if is_from_n0 and self.is_armed and len(record) == ACCEPT_RECORD_BYTES:
                    self.is_armed = False
                    self.silenced += [source, sink]
                if source not in self.silenced:
                    sink.sendall(record)
        if source not in self.silenced:
            with contextlib.suppress(OSError):
                sink.shutdown(socket.SHUT_RDWR)


def main():
    # a is on n0 and n1, and c on n2 and n3. So n2 has only a query link to n0.
    with running(["a", "b", "c"], 4, "-Xmx256m") as cluster:
        cluster.put_rules("a", ".decl n(x: int).\n.export n.")
        cluster.write("a", {"n": [[1]]})
        cluster.down()
        inner = port_of(cluster, "n0") + 12
        configure(cluster, "n0", f"links.port = {inner}")
        network = Network(port_of(cluster, "n0") + 1, inner)
        for node in cluster.nodes:
            configure(cluster, node, "links.predial = false")
            cluster.start_node(node)
        assert await_serving(cluster, 60)
        time.sleep(3)
        stop(cluster, "n1")
        network.is_armed = True
        outcome(cluster, "c", "?- n@a(X).", deadline_ms=10_000)
        assert network.silenced, "no ACCEPT was seen"
        time.sleep(5)
        before = network.connections
        later = outcome(cluster, "c", "?- n@a(X).", deadline_ms=30_000)
        return later != "complete", (f"15 s after one connection fell silent, a query of 30 s that needs the live n0 gave: {later}; "
                                     f"meanwhile {network.connections - before} new connections reached n0")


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
