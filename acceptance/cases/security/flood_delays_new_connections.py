#!/usr/bin/env python3
"""Strangers open connections faster than a node takes them in, and an honest client at another address connects for each request.
The control's processes use the same cores, and connect to nothing."""
import collections
import multiprocessing
import resource
import socket
import sys
import time
from pathlib import Path
from urllib.parse import urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import running
from world import conclude

SECONDS, FLOODERS, HELD = 10, 4, 1500
REQUEST = b"GET /console/" + b"a" * 2000 + b".js HTTP/1.1\r\nHost: x\r\n\r\n"
IP_BIND_ADDRESS_NO_PORT = 24


def flood(port, until):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    held = collections.deque()
    while time.monotonic() < until:
        if port:
            held.append(socket.socket())
            try:
                held[-1].settimeout(0.01)
                held[-1].setsockopt(socket.IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1)
                held[-1].bind(("127.0.0.2", 0))
                held[-1].connect(("127.0.0.1", port))
                held[-1].send(REQUEST)
            except OSError:
                pass
            if len(held) > HELD:
                held.popleft().close()


def case(flooded):
    with running(["a"], 2) as cluster:
        cluster.put_rules("a", "p(1). .export p.")
        cluster.query("a", "?- p(X).")
        port = urlsplit(cluster.nodes[cluster.peers["a"]["primary"]]["url"]).port
        until, slowest = time.monotonic() + SECONDS, 0
        flooders = [multiprocessing.Process(target=flood, args=(flooded and port, until)) for _ in range(FLOODERS)]
        for flooder in flooders:
            flooder.start()
        while time.monotonic() < until:
            began = time.monotonic()
            try:
                cluster.call("a", "POST", "/explain", '{"query": "?- p(X)."}', timeout=5)
            except TimeoutError:
                pass
            slowest = max(slowest, time.monotonic() - began)
            time.sleep(0.1)
        for flooder in flooders:
            flooder.join()
        print(f"flooded={flooded}: the slowest request took {slowest:.1f} s")
        if slowest > 1:
            return f"an honest client's request took {slowest:.1f} s"


if __name__ == "__main__":
    conclude(case)
