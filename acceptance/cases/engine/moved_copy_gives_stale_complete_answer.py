#!/usr/bin/env python3
"""After a copy has been moved off a node that is cut off, that node's other peers get complete answers that lack acknowledged writes.

x has its replica on n1, which is also a's primary. While n1's links are cut, x's replica is moved to n2, as docs/membership.md says, and x then
withdraws a certificate, which is acknowledged. An auditor of a, at a's own primary, asks about that certificate.
The answer should hold every write that was acknowledged before it was asked, or be incomplete, or be 503.
Instead n1 reads its old copy of x for as long as the cut lasts, and the answer is complete and has the certificate.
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
from cluster import Cluster, Refused, default_launcher, free_ports

RULES = ".decl certified(part: text). .export certified."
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
            threading.Thread(target=pump, args=(source, sink, "n1" in pair), daemon=True).start()


def run(cluster):
    def command(*arguments):
        done = cluster.command(*map(str, arguments))
        if done.returncode:
            print("could not set the case up:", arguments, done.stdout, done.stderr)
            sys.exit(2)

    n0, n2, authority, owner = cluster.node_folder("n0"), cluster.node_folder("n2"), cluster.folder / "authority", cluster.folder / "owners/x"
    for peer in "xa":
        cluster.put_rules(peer, RULES)
    cluster.write("x", add={"certified": [["P"]]})
    command("member", "request", n2, "--peers", "a,y,x")
    command("authority", "admit", "--shared-host", authority, n2 / "request.pem")
    command("member", "install", n2, authority / "issued/n2.pem", authority / "directory.txt")
    time.sleep(3)

    flowing.clear()
    command("owner", "place", owner, "x", "--primary", n0, "--replica", n2)
    command("authority", "place", authority, owner / "placement.txt")
    command("member", "install", n0, authority / "directory.txt")
    cluster.peers["x"]["replica"] = "n2"
    for attempt in range(120):
        time.sleep(0.5)
        if attempt == 40:  # x may refuse writes while n1 could be serving, but must take them once n1 has heard
            print("x took no write while n1 was cut off")
            flowing.set()
        with contextlib.suppress(Refused):
            if cluster.call("x", "GET", "/status", copy="replica")["state"] == "serving":
                acknowledged = cluster.write("x", remove={"certified": [["P"]]})
                break
    else:
        print("could not set the case up: x takes no writes")
        return 2
    print(f"x has moved, and the removal of P is acknowledged as version {acknowledged}")
    try:
        answer = cluster.query("a", '?- certified@x("P").', deadline_ms=3000)
    except Refused as e:
        print("ok: refused with", e.status)
        return 0
    print(f"asked at a: {answer.status} at {answer.versions}, rows {answer.rows}")
    is_stale = answer.status == "complete" and answer.versions["x"] < acknowledged
    print("BUG: a complete answer says that P is certified, after its removal was acknowledged" if is_stale else "ok")
    return 1 if is_stale else 0


def main():
    scratch = Path(tempfile.mkdtemp(prefix="peerlog-"))
    (scratch / "peers.txt").write_text("x\na\ny\n")  # x on n0 and n1, a on n1 and n2, y on n2 and n0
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
        return run(cluster)
    finally:
        flowing.set()
        cluster.down()
        shutil.rmtree(scratch, ignore_errors=True)


sys.exit(main())
