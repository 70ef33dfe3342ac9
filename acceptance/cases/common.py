"""What several cases need, beyond cluster.py."""

import base64
import contextlib
import json
import os
import signal
import subprocess
import time

from cluster import Refused, alive, default_launcher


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


def configure(cluster, node, line):
    with open(cluster.node_folder(node) / "node.conf", "a") as settings:
        settings.write(f"\n{line}\n")


def random_text(length):
    return base64.b64encode(os.urandom(length * 3 // 4)).decode()


def outcome(cluster, peer, text, **options):
    """"complete", or else what went wrong."""
    try:
        answer = cluster.query(peer, text, **options)
    except Refused as refusal:
        return f"HTTP {refusal.status}"
    except OSError as error:
        return type(error).__name__
    return " ".join([str(answer.status)] + [f"{each['peer']}:{each['reason']}" for each in answer.missing])


def query_request(cluster, peer, text, deadline_ms, accept="*/*", token="auditor"):
    body = json.dumps({"query": text, "deadline_ms": deadline_ms})
    return (f"POST /v1/peers/{peer}/query HTTP/1.1\r\nHost: a\r\nConnection: close\r\nAccept: {accept}\r\n"
            f"Authorization: Bearer {cluster.peers[peer][token + '_token']}\r\nContent-Length: {len(body)}\r\n\r\n{body}").encode()


def peerlog(*arguments, must=True, timeout=120, **options):
    """Runs the command line. With `must`, a failure means that the case could not be set up."""
    done = subprocess.run([default_launcher(), *map(str, arguments)], capture_output=True, text=True, timeout=timeout, **options)
    if must and done.returncode != 0:
        raise RuntimeError(f"peerlog {' '.join(map(str, arguments))} gave {done.returncode}: {done.stderr}")
    return done


def eventually(test, seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        with contextlib.suppress(OSError, Refused):
            if result := test():
                return result
        time.sleep(0.2)
    return None
