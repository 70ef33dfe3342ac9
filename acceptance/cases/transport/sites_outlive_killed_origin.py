#!/usr/bin/env python3
"""When an origin dies, the other nodes should forget its queries, as docs/operations.md says of `peerlog_query_sites`.

They free the tables, but keep the slots until the queries' deadlines, which may be a day away, also after the origin is back.
Admission counts the slots as other queries. So on that idle node a runaway query is then refused with 429, "try again", at its
deadline, where it had the verdict `deadline` before.
"""

import contextlib
import json
import os
import re
import signal
import socket
import sys
import time
import traceback
import urllib.request
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import running
from common import await_serving, outcome, port_of, query_request, stop


def sites(cluster, node):
    with urllib.request.urlopen(cluster.nodes[node]["url"] + "/metrics") as metrics:
        return int(float(re.search(r"^peerlog_query_sites (\S+)", metrics.read().decode(), re.M)[1]))


def main():
    with running(["a", "b", "c", "d", "e", "f"], 6, "-Xmx256m") as cluster, contextlib.ExitStack() as sockets:
        for peer in "ce":
            cluster.put_rules(peer, ".decl n(x: int).\n.export n.")
            cluster.write(peer, {"n": [[x] for x in range(1000)]})
        runaway = "?- n(A), n(B), n(C), A + B + C < 0."
        before = outcome(cluster, "c", runaway, deadline_ms=2000)
        cluster.put_rules("e", ".decl n(x: int).\n.export n, slow.\nslow(A) :- n(A), n(B), n(C), n(D), A + B + C + D < 0.")
        for number in range(10):
            cluster.peers["a"]["auditor_token"] = cluster.call("a", "POST", "/tokens", json.dumps({"name": f"t{number}", "role": "auditor"}))["token"]
            connection = sockets.enter_context(socket.create_connection(("127.0.0.1", port_of(cluster, "n0"))))
            connection.sendall(query_request(cluster, "a", "?- n@c(X), X < 1, slow@e(X).", 86_400_000))
            time.sleep(1.5)
        under_way = sites(cluster, "n2")
        assert under_way > 0
        stop(cluster, "n0", signal.SIGKILL)
        cluster.start_node("n0")
        assert await_serving(cluster, 60)
        time.sleep(20)
        left, after = sites(cluster, "n2"), outcome(cluster, "c", runaway, deadline_ms=2000)
        return left > 0, (f"20 s after the origin came back, an idle node has {left} of its {under_way} sites; "
                          f"a runaway query there gave {before} before, and {after} now")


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
