#!/usr/bin/env python3
"""Clients with no token or certificate must not be able to stop a copy.

The HTTP port may take half of the descriptors, and the link port 1,024 more whatever the limit is. With `ulimit -n 2048`, idle
sockets therefore leave none. A store that then needs a new file stops, and stays stopped after the strangers have gone.
"""

import base64
import collections
import contextlib
import os
import re
import resource
import signal
import socket
import subprocess
import sys
import threading
import time
import traceback
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import Refused, alive, running


def await_serving(cluster, seconds):
    """Whether every copy serves, in step with its partner, within that time."""
    until = time.monotonic() + seconds
    while time.monotonic() < until:
        with contextlib.suppress(OSError, Refused):
            states = [cluster.call(peer, "GET", "/status", copy=copy, timeout=5)
                      for peer in cluster.peers for copy in ("primary", "replica")]
            if all(each["state"] == "serving" and each.get("paired", True) for each in states):
                return True
        time.sleep(0.3)
    return False


def stop(cluster, node, number=signal.SIGTERM):
    pid = cluster.pid(node)
    os.kill(pid, number)
    for _ in range(600):
        if not alive(pid):
            return time.sleep(0.5)
        time.sleep(0.05)
    raise RuntimeError(f"{node} did not stop")


def port_of(cluster, node):
    return int(cluster.nodes[node]["url"].rsplit(":", 1)[1])


def log_of(cluster, node):
    return (cluster.node_folder(node) / "node.log").read_text(errors="replace")


def random_text(length):
    return base64.b64encode(os.urandom(length * 3 // 4)).decode()


def allow_many_sockets():
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    assert most >= 9000, "this case needs a limit of 9,000 open files"
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


def hold_sockets(ports, is_over):
    held = collections.deque()
    for _ in range(20):
        for port in ports * 1100:
            with contextlib.suppress(OSError):
                held.append(socket.create_connection(("127.0.0.1", port), 0.05))
            if len(held) > 6000:
                held.popleft().close()
        if is_over.wait(5):
            return


def main():
    allow_many_sockets()
    with running(["a"], 2, "-Xmx384m") as cluster:
        cluster.put_rules("a", ".decl note(id: int, body: text).")
        stop(cluster, "n1")
        with open(cluster.node_folder("n1") / "node.log", "ab") as log:
            node = subprocess.Popen(["sh", "-c", 'ulimit -n 2048; exec "$@"', "sh", cluster.launcher, "node", cluster.node_folder("n1")],
                                    env=cluster.environment(), stdout=log, stderr=log)
        threading.Thread(target=node.wait, daemon=True).start()
        assert await_serving(cluster, 60)
        is_over = threading.Event()
        strangers = threading.Thread(target=hold_sockets, args=([port_of(cluster, "n1"), port_of(cluster, "n1") + 1], is_over))
        strangers.start()
        try:
            time.sleep(3)
            for number in range(40):  # Meanwhile the owner writes, at the other node.
                with contextlib.suppress(Refused):
                    cluster.write("a", {"note": [[number * 1000 + row, random_text(8000)] for row in range(300)]})
        finally:
            is_over.set()
            strangers.join()
        if await_serving(cluster, 30):
            return False, "both copies serve"
        state = cluster.call("a", "GET", "/status", copy="replica")["state"]
        reason = re.search("this copy has stopped.*(Too many open files)", log_of(cluster, "n1"))
        return True, f"30 s after the strangers left, the replica is {state} ({reason and reason[1]}), and the peer takes no writes"


if __name__ == "__main__":
    os.environ["PEERLOG_NO_TRAINING"] = "1"
    try:
        is_broken, finding = main()
    except Exception:
        traceback.print_exc()
        print("could not set the case up")
        sys.exit(2)
    print(("BUG: " if is_broken else "ok: ") + finding)
    sys.exit(int(is_broken))
