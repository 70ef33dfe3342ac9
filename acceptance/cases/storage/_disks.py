"""What the cases in this folder share. It is no case itself."""

import contextlib
import http.client
import json
import shutil
import signal
import sys
import time
import traceback
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import Refused, alive, running  # noqa: E402,F401

NO_REPLY = (Refused, OSError, http.client.HTTPException)
RULES = ".decl f(x: text). .export f."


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


def stop(cluster, *nodes, number=signal.SIGTERM):
    pids = [cluster.pid(node) for node in nodes]
    for node in nodes:
        cluster.signal(node, number)
    need(until(lambda: not any(map(alive, pids)), 40), f"{nodes} did not stop")
    time.sleep(0.3)


def start(cluster, *nodes):
    for node in nodes:
        cluster.start_node(node)


def until(condition, seconds):
    end = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < end:
        time.sleep(0.1)
    return result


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


def count(cluster, peer, **options):
    """How many facts of f a complete answer shows; None if there is no complete answer."""
    with contextlib.suppress(*NO_REPLY):
        answer = patiently(cluster.query, peer, "?- N = count { X : f(X) }.", 10_000, seconds=5, **options)
        if answer.status == "complete":
            return answer.rows[0][0]
    return None


def folder(cluster, node, peer):
    return cluster.node_folder(node) / "data" / "peers" / peer


def replace(target, source=None):
    shutil.rmtree(target)
    if source:
        shutil.copytree(source, target)


def flip(file, position, bit=1):
    """In place, as a disk would."""
    with open(file, "r+b") as opened:
        opened.seek(position)
        byte = opened.read(1)[0]
        opened.seek(position)
        opened.write(bytes([byte ^ bit]))


def log_of(cluster, node):
    return (cluster.node_folder(node) / "node.log").read_text(errors="replace")


def post(cluster, peer, path, body, **options):
    return cluster.call(peer, "POST", path, json.dumps(body).encode(), **options)


def records(log):
    """The position and the type of each record in a RocksDB log. Type 1 is a whole write, and 2 to 4 are pieces of one."""
    at = 0
    while at + 7 <= len(log):
        if 32768 - at % 32768 < 7:
            at += 32768 - at % 32768
            continue
        yield at, log[at + 6]
        at += 7 + int.from_bytes(log[at + 4:at + 6], "little")
