#!/usr/bin/env python3
"""A query that turns to a peer's other copy reads a later version than the first copy had read.

The bytes from one copy of x to the origin are held up, and so are those from the origin to the other copy. The first receives the query and reads P.
P is then removed, that copy is killed, and the bytes flow again. The answer should have P. Each copy takes its turn at being the first,
and is asked from the origin that prefers it.

In a last turn only a retry can reach the reader. None does if the origin suspects that node already. Then no copy receives the query before the write,
and the later version is right, so the reader is watched. A site may come and go between two looks, so its disclosure log is read too.

With `restarts`, the reader is killed before the write, and started again, while the origin can reach neither copy. The answer should have P, or be
incomplete and name x.
"""
import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import Cluster, Refused, default_launcher, free_ports
from common import stop

RULES = ".decl certified(part: text). .export certified."
flowing = threading.Event()
held = set()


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


def pump(source, sink, pair):
    with contextlib.suppress(OSError), source, sink:
        while data := source.recv(1 << 16):
            if pair in held:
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
            threading.Thread(target=pump, args=(source, sink, pair), daemon=True).start()


def has_a_query(cluster, node):
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(cluster.nodes[node]["url"] + "/metrics", timeout=30) as response:
        return any(line.startswith("peerlog_query_sites ") and float(line.split()[-1]) > 0 for line in response.read().decode().splitlines())


def remove_once_paired(cluster):
    end = time.monotonic() + 90
    while True:
        try:
            return cluster.write("x", remove={"certified": [["P"]]})
        except (Refused, OSError):
            if time.monotonic() > end:
                raise
            time.sleep(0.2)


def run(cluster, origin, reader, other, restarts):
    copy = "primary" if origin == "n0" else "replica"
    held.update([(reader, origin), (origin, other)])
    for peer in "ax":
        cluster.put_rules(peer, RULES)
    first = cluster.write("x", add={"certified": [["P"]]})
    for _ in range(3):
        cluster.query("a", '?- certified@x("none").', copy=copy)
    has_a_query(cluster, reader)  # The first scrape is slow.
    time.sleep(2)
    flowing.clear()
    lines = []

    def ask():
        with cluster.request("a", "POST", "/query", json.dumps({"query": "?- certified@x(P).", **({"deadline_ms": 120_000} if restarts else {})}).encode(), copy=copy, token="auditor") as response:
            lines.extend(json.loads(line) for line in response)

    asker = threading.Thread(target=ask)
    asker.start()
    is_reached, end = (origin, reader) != ("n0", "n3"), time.monotonic() + 6
    while time.monotonic() < end:
        is_reached = is_reached or has_a_query(cluster, reader)
        time.sleep(0.02)
    log = cluster.call("x", "GET", "/disclosures", copy="primary" if reader == "n2" else "replica")["disclosures"]
    if restarts:
        stop(cluster, reader, signal.SIGKILL)
        cluster.start_node(reader)
        later = remove_once_paired(cluster)
    else:
        later = cluster.write("x", remove={"certified": [["P"]]})
        stop(cluster, reader, signal.SIGKILL)
    flowing.set()
    asker.join()
    rows, verdict = [row for line in lines for row in line.get("rows", [])], lines[-1]
    print(f"P was there at version {first}, and removed by {later}; the answer is {verdict['status']} at {verdict['versions']}, with rows {rows}")
    is_reached = is_reached or any(entry.get("query") == verdict["query_id"] for entry in log)
    if not is_reached:
        print(f"{reader} was not seen to receive the query")
    expected = [["P"]] if is_reached or verdict["versions"].get("x") == first else []
    is_wrong = verdict["status"] != "complete" or rows != expected
    if restarts and [(gap["peer"], gap["reason"]) for gap in verdict["missing"]] == [("x", "version_gone")]:
        is_wrong = False
    print("BUG: x held P when it first received the query, and the answer lacks it" if is_wrong else "ok")
    return 1 if is_wrong else 0


def main(origin, reader, other, restarts=False):
    held.clear()
    scratch = Path(tempfile.mkdtemp(prefix="peerlog-"))
    (scratch / "peers.txt").write_text("a\nb\nx\ny\n")  # a on n0 and n1, x on n2 and n3
    base = free_ports(20)
    subprocess.run([default_launcher(), "cluster", "init", scratch / "cluster", "--peers", scratch / "peers.txt", "--base-port", str(base)],
                   check=True, stdout=subprocess.DEVNULL)
    cluster = Cluster(scratch / "cluster", java_options="-Xmx256m")
    flowing.set()
    for i, (node, description) in enumerate(cluster.nodes.items()):
        with open(cluster.node_folder(node) / "node.conf", "a") as conf:
            conf.write(f"\nlinks.port = {base + 16 + i}\n")
        listener = socket.create_server(("127.0.0.1", int(description["url"].rsplit(":", 1)[1]) + 1))
        threading.Thread(target=proxy, args=(cluster, node, listener, base + 16 + i), daemon=True).start()
    try:
        cluster.up()
        return run(cluster, origin, reader, other, restarts)
    finally:
        flowing.set()
        cluster.down()
        shutil.rmtree(scratch, ignore_errors=True)


sys.exit(max(main("n0", "n2", "n3"), main("n1", "n3", "n2"), main("n0", "n3", "n2"), main("n0", "n2", "n3", restarts=True)))
