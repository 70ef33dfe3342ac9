#!/usr/bin/env python3
"""When b can't reach c, a query that goes from a by way of b to c does not say so unless its deadline is about 15 s or more.

All bytes between b's two nodes and c's two nodes are held, as by a firewall, from well before the queries. The origin reaches all four.
Every verdict should name c (or at least b), as `unreachable`. Instead the origin needs a dozen attempts to give c up, and pauses for up to 1.6 s between them.
Until then the reason is `deadline`, and a deadline that falls in a pause finds no attempt and no absent peer, and so blames the origin itself.
"""
import contextlib
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import Cluster, default_launcher, free_ports

RULES = ".export one, next. one(1). next(X) :- one@c(X)."
flowing = threading.Event()


def dialler(cluster, port):
    """The node that has a connection from this local port."""
    lines = [line.split() for name in ("tcp", "tcp6") if Path("/proc/net", name).exists() for line in Path("/proc/net", name).read_text().splitlines()[1:]]
    sockets = {f"socket:[{line[9]}]" for line in lines if line[1].endswith(f":{port:04X}")}
    for node in cluster.nodes:
        with contextlib.suppress(OSError, ValueError):
            for fd in Path(f"/proc/{cluster.pid(node)}/fd").iterdir():
                with contextlib.suppress(OSError):
                    if os.readlink(fd) in sockets:
                        return node


def pump(source, sink, may_be_held):
    with contextlib.suppress(OSError), source, sink:
        while data := source.recv(1 << 16):
            if may_be_held:
                flowing.wait()
            sink.sendall(data)


def proxy(cluster, node, listener, port):
    while True:
        outer, (_, their_port) = listener.accept()
        other = dialler(cluster, their_port)
        try:
            inner = socket.create_connection(("127.0.0.1", port))
        except OSError:
            outer.close()
            continue
        for source, sink, pair in [(outer, inner, (other, node)), (inner, outer, (node, other))]:
            threading.Thread(target=pump, args=(source, sink, bool({"n2", "n3"} & set(pair) and {"n4", "n5"} & set(pair))), daemon=True).start()


def run(cluster):
    for peer in "abc":
        cluster.put_rules(peer, RULES)
    if cluster.query("a", "?- next@b(X).").rows != [(1,)]:
        print("could not set the case up")
        return 2
    flowing.clear()
    cluster.query("a", "?- next@b(X).", deadline_ms=8000)  # So that all have noticed.
    wrong, deadlines = 0, [2000, 3000, 5000, 10_000, 15_000, 30_000]
    for deadline in deadlines:
        time.sleep(2.5)
        answer = cluster.query("a", "?- next@b(X).", deadline_ms=deadline)
        named = [(m["peer"], m["reason"]) for m in answer.missing]
        print(f"deadline {deadline / 1000:4} s: {answer.status} after {answer.stats['attempts']} attempts, missing {named}")
        wrong += not any(peer in "bc" and reason == "unreachable" for peer, reason in named)
    print(f"BUG: {wrong} of {len(deadlines)} verdicts do not say that c is unreachable" if wrong else "ok")
    return 1 if wrong else 0


def main():
    scratch = Path(tempfile.mkdtemp(prefix="peerlog-"))
    (scratch / "peers.txt").write_text("a\nx\nb\ny\nc\nz\n")  # a on n0 and n1, b on n2 and n3, c on n4 and n5
    base = free_ports(30)
    subprocess.run([default_launcher(), "cluster", "init", scratch / "cluster", "--peers", scratch / "peers.txt", "--base-port", str(base)],
                   check=True, stdout=subprocess.DEVNULL)
    cluster = Cluster(scratch / "cluster", java_options="-Xmx256m")
    flowing.set()
    for i, (node, description) in enumerate(cluster.nodes.items()):
        with open(cluster.node_folder(node) / "node.conf", "a") as conf:
            conf.write(f"\nlinks.port = {base + 24 + i}\n")
        listener = socket.create_server(("127.0.0.1", int(description["url"].rsplit(":", 1)[1]) + 1))
        threading.Thread(target=proxy, args=(cluster, node, listener, base + 24 + i), daemon=True).start()
    try:
        cluster.up()
        return run(cluster)
    finally:
        flowing.set()
        cluster.down()
        shutil.rmtree(scratch, ignore_errors=True)


sys.exit(main())
