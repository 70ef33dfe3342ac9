"""What the cases in this folder share. It is no case itself."""

import contextlib
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

from cluster import Cluster, Refused, alive, default_launcher, free_ports
from common import configure

NO_REPLY = (Refused, OSError, http.client.HTTPException, ValueError)
CONTROL = "--control" in sys.argv


def need(condition, what):
    if not condition:
        raise RuntimeError(what)
    return condition


def main(case):
    """`case` returns its findings, each a line."""
    try:
        findings = case()
    except Exception as problem:
        traceback.print_exc()
        print(f"could not set the case up: {problem}")
        sys.exit(2)
    print("\n".join(f"BUG: {finding}" for finding in findings) or "no bug")
    sys.exit(1 if findings else 0)


@contextlib.contextmanager
def started(peers, nodes, copies=2, settings=(), java_options="-Xmx512m", prepare=None):
    """As `cluster.running`, with a number of copies, lines for every node.conf, and a step before the start."""
    scratch = Path(tempfile.mkdtemp(prefix="peerlog-"))
    (scratch / "peers.txt").write_text("\n".join(peers) + "\n")
    subprocess.run(
        [
            default_launcher(),
            "cluster",
            "init",
            scratch / "cluster",
            "--peers",
            scratch / "peers.txt",
            "--nodes",
            str(nodes),
            "--copies",
            str(copies),
            "--base-port",
            str(free_ports(4 * nodes)),
        ],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    cluster = Cluster(scratch / "cluster", java_options=java_options)
    try:
        for node in cluster.nodes:
            for line in settings:
                configure(cluster, node, line)
        if prepare:
            prepare(cluster)
        cluster.up()
        yield cluster
    finally:
        for node in cluster.nodes:
            with contextlib.suppress(OSError, ValueError):
                if str(cluster.node_folder(node)) in Path(f"/proc/{cluster.pid(node)}/cmdline").read_text():
                    kill(cluster, node)
        if not os.environ.get("PEERLOG_KEEP"):
            shutil.rmtree(scratch, ignore_errors=True)


def until(condition, seconds):
    end = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < end:
        time.sleep(0.05)
    return result


def kill(cluster, node, number=signal.SIGKILL):
    pid = cluster.pid(node)
    os.kill(pid, number)
    need(until(lambda: not alive(pid), 30), f"{node} did not stop")
    time.sleep(0.3)


def roles(cluster, peer):
    return [role for role in ("primary", "replica", "second_replica") if role in cluster.peers[peer]]


def status(cluster, peer, copy="primary"):
    with contextlib.suppress(*NO_REPLY):
        return cluster.call(peer, "GET", "/status", copy=copy, timeout=5)
    return {}


def in_step(cluster, peer, seconds=60):
    def test():
        states = [status(cluster, peer, role) for role in roles(cluster, peer)]
        return all(each.get("state") == "serving" and each.get("paired") for each in states)

    return until(test, seconds)


def post(cluster, peer, path, body, **options):
    return cluster.call(peer, "POST", path, json.dumps(body).encode(), **options)


def folder(cluster, node, peer):
    return cluster.node_folder(node) / "data" / "peers" / peer
