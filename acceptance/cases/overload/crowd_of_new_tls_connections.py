#!/usr/bin/env python3
"""1,000 clients connect to a one-core node within half a second, over TLS, and each asks an audit that allows 2 s.

Each should have its reply no later than 1 s after its deadline, counted from when it began to connect (P35).
It needs four cores, and root for a network namespace, since a node speaks TLS only off the loopback addresses.
"""

import collections
import json
import multiprocessing
import os
import selectors
import socket
import ssl
import subprocess
import sys
import time
from urllib.parse import urlsplit

from load import Rig, main

HOST = "192.0.2.1"
CLIENTS = 1000
CLIENT_CORES = sorted(os.sched_getaffinity(0))[-2:]
ARRIVAL_SECONDS = 0.5
DEADLINE_SECONDS = 2
KEPT: list[ssl.SSLSocket] = []  # A client that hung up would cancel its audit.


def connect_and_ask(core: int, port: int, ca: str, requests: list[bytes]) -> list[tuple[int, float]]:
    """Each request's status, and the seconds from its connect to the head of its reply."""
    os.sched_setaffinity(0, {core})
    context, poller, replies = ssl.create_default_context(cafile=ca), selectors.DefaultSelector(), []
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE  # Or the clients are slower than the node.
    unsent, start = collections.deque(requests), time.monotonic()
    while (unsent or poller.get_map()) and time.monotonic() < start + 30:
        while unsent and time.monotonic() - start >= ARRIVAL_SECONDS * (1 - len(unsent) / len(requests)):
            began, plain = time.monotonic(), socket.create_connection((HOST, port))
            plain.setblocking(False)
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            client = context.wrap_socket(plain, do_handshake_on_connect=False)
            poller.register(client, selectors.EVENT_WRITE, (began, unsent.pop()))
        for key, _ in poller.select(0.001):
            client, (began, request) = key.fileobj, key.data
            try:
                if request:
                    client.do_handshake()
                    client.sendall(request)
                    poller.modify(client, selectors.EVENT_READ, (began, b""))
                    continue
                replies.append((int(client.recv(64).split()[1]), time.monotonic() - began))
            except ssl.SSLWantReadError:
                poller.modify(client, selectors.EVENT_READ, key.data)
                continue
            except (OSError, IndexError):
                replies.append((0, time.monotonic() - began))
            poller.unregister(client)
            KEPT.append(client)
    return replies + [(0, 30)] * (len(requests) - len(replies))


def crowd(rig: Rig, name: str) -> int:
    """Returns how many replies were overdue."""
    peer = rig.peers[0]
    node = rig.cluster.nodes[rig.cluster.peers[peer]["primary"]]
    requests = []
    for _ in range(CLIENTS):
        body = json.dumps({"query": rig.audit(7), "deadline_ms": 1000 * DEADLINE_SECONDS})
        requests.append(
            f"POST /v1/peers/{peer}/query HTTP/1.1\r\nHost: peerlog\r\nContent-Length: {len(body)}\r\n"
            f"Authorization: Bearer {rig.cluster.peers[peer]['auditor_token']}\r\n\r\n{body}".encode()
        )
    shares = [
        (core, urlsplit(node["url"]).port, str(rig.cluster.folder / "ca.pem"), requests[i::2])
        for i, core in enumerate(CLIENT_CORES)
    ]
    with multiprocessing.get_context("fork").Pool(len(shares)) as pool:
        replies = [each for share in pool.starmap(connect_and_ask, shares) for each in share]
    overdue = sum(status not in (200, 429) or seconds > DEADLINE_SECONDS + 1 for status, seconds in replies)
    seconds = sorted(seconds for _, seconds in replies)
    print(
        f"{name}: {dict(collections.Counter(status for status, _ in replies))};"
        f" 429 after the first second {sum(status == 429 and took > 1 for status, took in replies)}, overdue {overdue};"
        f" median {seconds[CLIENTS // 2]:.2f} s, slowest {seconds[-1]:.2f} s",
        flush=True,
    )
    time.sleep(3)
    return overdue


def case(rig: Rig) -> list[str]:
    crowd(rig, "at a new JVM, which is B107")
    overdue = sum(crowd(rig, f"crowd {number}") for number in (2, 3, 4))
    return [f"{overdue} replies came over 1 s after their deadline"] * (overdue > 0)


if __name__ == "__main__":
    if sys.argv[1:] != ["--inside"]:
        os.execvp("unshare", ["unshare", "--net", sys.executable, "-B", __file__, "--inside"])
    subprocess.run(f"ip link set lo up && ip address add {HOST}/32 dev lo", shell=True, check=True)
    main(case, nodes=2, host=HOST)
