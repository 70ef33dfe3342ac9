#!/usr/bin/env python3
"""A query never completes, and calls a healthy peer unreachable, although one copy of each peer is in reach of the other and of the origin.

The query goes from a by way of b to c. b's primary is cut off from both of c's nodes, and c's primary from both of b's. The two replicas reach each other,
and the origin reaches all four. The query should complete through the replicas. Instead RoutePlanner's shunned sets never come to that pair.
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
CUT = [{"n2", "n4"}, {"n2", "n5"}, {"n3", "n4"}]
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
            threading.Thread(target=pump, args=(source, sink, set(pair) in CUT), daemon=True).start()


def run(cluster):
    for peer in "abc":
        cluster.put_rules(peer, RULES)
    if cluster.query("a", "?- next@b(X).").rows != [(1,)]:
        print("could not set the case up")
        return 2
    flowing.clear()
    time.sleep(1)
    direct = cluster.query("b", "?- next(X).", copy="replica", deadline_ms=20_000)
    print(f"asked at b's replica: {direct.status} after {direct.seconds:.1f} s, rows {direct.rows}")
    if direct.status != "complete":
        print("could not set the case up")
        return 2
    answer = cluster.query("a", "?- next@b(X).", deadline_ms=60_000)
    print(f"asked at a: {answer.status} after {answer.seconds:.1f} s and {answer.stats['attempts']} attempts, missing {answer.missing}")
    print("ok" if answer.status == "complete" else "BUG: a route through the two replicas works, and is never tried")
    return 0 if answer.status == "complete" else 1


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
