#!/usr/bin/env python3
""""`limit` [is] for a query that is too big in itself ... Load is never a reason", and `order by` needs "40 bytes of memory for each row".

A million rows of the origin's own peer are asked for in order, at an idle node, and that is complete. The same rows end with `limit`
if they come from another peer, or if the origin is busy and passes the query to its partner. The other node sends rows faster than the
origin sorts them, nothing holds it back, and the frames that wait are charged to the query at four times their size.
"""

import json
import os
import re
import socket
import sys
import time
import traceback
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import running
from common import await_serving, outcome, port_of, query_request, random_text, stop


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
