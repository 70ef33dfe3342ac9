#!/usr/bin/env python3
""""`limit` [is] for a query that is too big in itself ... Load is never a reason", and `order by` needs "40 bytes of memory for each row".

A million rows of the origin's own peer are asked for in order, at an idle node, and that is complete. The same rows end with `limit`
if they come from another peer, or if the origin is busy and passes the query to its partner. The other node sends rows faster than the
origin sorts them, nothing holds it back, and the frames that wait are charged to the query at four times their size.
"""

import base64
import contextlib
import json
import os
import re
import signal
import socket
import sys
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


def outcome(cluster, peer, text, **options):
    """"complete", or else what went wrong."""
    try:
        answer = cluster.query(peer, text, **options)
    except Refused as refusal:
        return f"HTTP {refusal.status}"
    except OSError as error:
        return type(error).__name__
    return " ".join([str(answer.status)] + [f"{each['peer']}:{each['reason']}" for each in answer.missing])


def random_text(length):
    return base64.b64encode(os.urandom(length * 3 // 4)).decode()


def query_request(cluster, peer, text, deadline_ms, accept="*/*", token="auditor"):
    body = json.dumps({"query": text, "deadline_ms": deadline_ms})
    return (f"POST /v1/peers/{peer}/query HTTP/1.1\r\nHost: a\r\nConnection: close\r\nAccept: {accept}\r\n"
            f"Authorization: Bearer {cluster.peers[peer][token + '_token']}\r\nContent-Length: {len(body)}\r\n\r\n{body}").encode()


def verdict_of(cluster, text):
    with socket.create_connection(("127.0.0.1", port_of(cluster, "n0")), 130) as connection:
        connection.sendall(query_request(cluster, "a", text, 120_000))
        tail = b""
        while data := connection.recv(1 << 20):
            tail = (tail + data[-2000:])[-2000:]
    if verdict := re.search(rb'{"status".*}', tail):
        verdict = json.loads(verdict[0])
        return " ".join([verdict["status"]] + [f"{each['peer']}:{each['reason']}" for each in verdict["missing"]] + [f"({verdict['stats']['rows']} rows)"])
    return tail[:12].decode()


def main():
    with running(["a", "b", "c", "d"], 4, "-Xmx768m -XX:ActiveProcessorCount=1") as cluster:
        facts = {"n": [[x] for x in range(1000)], "note": [[x, random_text(400)] for x in range(1000)]}
        for peer in "ac":
            cluster.put_rules(peer, ".decl n(x: int).\n.decl note(id: int, body: text).\n.export n, note, pair.\n"
                                    "pair(X, Y, Body) :- n(X), note(Y, Body).")
            cluster.write(peer, facts)
        stop(cluster, "n2")  # The peer that is asked has ample memory for its own tables.
        cluster.java_options = "-Xmx1500m"
        cluster.start_node("n2")
        assert await_serving(cluster, 60)
        own = "?- n(X), note(Y, Body) order by Body."
        idle = verdict_of(cluster, own)
        assert idle.startswith("complete"), idle
        time.sleep(5)
        remote = verdict_of(cluster, "?- pair@c(X, Y, Body) order by Body.")
        time.sleep(5)
        outcome(cluster, "a", "?- n(A), n(B), n(C), A + B + C < 0.", deadline_ms=1500, token="owner")  # Now the origin has been busy.
        busy = verdict_of(cluster, own)
        return "limit" in remote + busy, f"own rows at an idle origin: {idle}; another peer's: {remote}; own rows at a busy origin: {busy}"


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
