"""What the cases in this folder share. It is no case itself."""

import contextlib
import http.client
import json
import os
import shutil
import signal
import sys
import time
import traceback
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import Refused, alive, free_ports, running  # noqa: E402,F401

NO_REPLY = (Refused, OSError, http.client.HTTPException)
RULES = ".decl f(x: text). .export f."
HEAP = "-Xmx256m"


class NotSetUp(Exception):
    pass


def need(condition, what):
    if not condition:
        raise NotSetUp(what)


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


def must(cluster, *arguments):
    done = cluster.command(*map(str, arguments))
    need(done.returncode == 0, f"peerlog {arguments[0]} gave {done.returncode}: {done.stderr}")
    return done


def until(condition, seconds):
    end = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < end:
        time.sleep(0.1)
    return result


def stop(cluster, *nodes, number=signal.SIGTERM):
    pids = [cluster.pid(node) for node in nodes]
    for node in nodes:
        cluster.signal(node, number)
    need(until(lambda: not any(map(alive, pids)), 40), f"{nodes} did not stop")
    time.sleep(0.3)


def start(cluster, *nodes):
    for node in nodes:
        cluster.start_node(node)


def configure(cluster, node, setting):
    with open(cluster.node_folder(node) / "node.conf", "a") as settings:
        settings.write(f"\n{setting}\n")


def status(cluster, peer, copy):
    with contextlib.suppress(*NO_REPLY):
        return cluster.call(peer, "GET", "/status", copy=copy, timeout=3)
    return {}


def states(cluster, peer):
    return [status(cluster, peer, copy).get("state") for copy in ("primary", "replica")]


def serves(cluster, peer, seconds=60):
    return until(lambda: states(cluster, peer) == ["serving"] * 2, seconds)


def settled(cluster, peer, seconds=40):
    """Waits until both copies serve or have given up, and returns their states."""
    until(lambda: set(states(cluster, peer)) <= {"serving", "conflict", "stopped"}, seconds)
    time.sleep(1)
    return states(cluster, peer)


def patiently(action, *arguments, seconds=30, **options):
    end = time.monotonic() + seconds
    while True:
        try:
            return action(*arguments, **options)
        except NO_REPLY as problem:
            if time.monotonic() > end or isinstance(problem, Refused) and problem.status not in (429, 503):
                raise
            time.sleep(0.2)


def folder(cluster, node, peer):
    return cluster.node_folder(node) / "data" / "peers" / peer


def nodes_of(cluster, peer):
    return cluster.peers[peer]["primary"], cluster.peers[peer]["replica"]


def add_node(cluster, name, node_folder, port):
    """Lets the client, and `cluster down`, know of a node that `cluster init` did not make."""
    cluster.nodes[name] = {"url": f"http://127.0.0.1:{port}", "dir": os.path.relpath(node_folder, cluster.folder)}
    description = json.loads((cluster.folder / "cluster.json").read_text())
    (cluster.folder / "cluster.json").write_text(json.dumps(description | {"nodes": cluster.nodes}))


def form(cluster, peer, *arguments):
    """The exit code of a form on the command line, and its answer."""
    done = cluster.command("query", "--cluster", cluster.folder, "--at", peer, "--deadline", "5s", "--format", "json", "--form", *arguments)
    return done.returncode, json.loads(done.stdout or "{}")
