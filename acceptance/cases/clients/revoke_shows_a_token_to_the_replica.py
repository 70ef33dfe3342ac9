#!/usr/bin/env python3
"""`token revoke` must not bring a whole token to the replica, even if it is given one in place of its id.

The primary is down, and a relay before the replica keeps what is sent there. The control gives the id.
"""

import contextlib
import re
import signal
import socket
import threading

from _clients import CONTROL, SMALL_HEAP, conclude, url_of
from cluster import running
from common import peerlog, port_of, stop


def pump(source, sink, kept):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            kept += data
            sink.sendall(data)


def relay(listener, port, sent):
    while True:
        client, _ = listener.accept()
        node = socket.create_connection(("127.0.0.1", port))
        for ends in ((client, node, sent), (node, client, bytearray())):
            threading.Thread(target=pump, args=ends, daemon=True).start()


def case():
    with running(["acme"], 2, SMALL_HEAP) as cluster:
        acme = cluster.peers["acme"]
        made = peerlog("token", "create", "second", "--role", "owner", "--cluster", cluster.folder, "--at", "acme")
        token, its_id = made.stdout.strip(), re.search(r"revoking it, is (\w+)", made.stderr)[1]
        listener, sent = socket.create_server(("127.0.0.1", 0)), bytearray()
        threading.Thread(target=relay, args=(listener, port_of(cluster, acme["replica"]), sent), daemon=True).start()
        stop(cluster, acme["primary"], signal.SIGKILL)
        urls = f"{url_of(cluster, 'acme')},http://127.0.0.1:{listener.getsockname()[1]}"
        options = ["--url", urls, "--at", "acme", "--token", acme["owner_token"]]
        print(peerlog("token", "revoke", its_id if CONTROL else token, *options, must=False).stderr)
        if CONTROL and its_id.encode() not in sent:
            raise RuntimeError("the replica was not told")
        return "the replica's host has an owner's whole token" if token.encode() in sent else None


conclude(case)
