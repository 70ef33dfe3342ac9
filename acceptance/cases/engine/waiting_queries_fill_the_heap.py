#!/usr/bin/env python3
"""While any member is down, one auditor's token can stop its node with an OutOfMemoryError, by short queries that do nothing but wait.

Each query calls the dead member, and 1,000 names that are nobody's. It then waits for the dead member until its deadline. It has left admission by then,
and keeps its list of 1,000 missing peers, about 400 kB, which no account pays for. Queries should be refused once memory is short, and the node should live.
"""
import http.client
import json
import resource
import sys
import time
from pathlib import Path
from urllib.parse import urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import alive, running

QUERIES = 2000
QUERY = " ".join(f'd("{i}").' for i in range(10)) + f"""
r(X) :- one@down(X).
r(X) :- d(A), d(B), d(C), Name = concat(concat(A, B), concat(C, "{'ж' * 124}")), one@Name(X).
?- r(X)."""


def main():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with running(["a", "x", "down", "y"], 4, "-Xmx512m") as cluster:  # a on n0, and the dead member on n2 and n3
        cluster.put_rules("a", ".decl part(id: text).")
        cluster.signal("n2")
        cluster.signal("n3")
        time.sleep(1)
        first = cluster.query("a", QUERY, deadline_ms=2000)
        if len(first.missing) < 1000 or not any(m["reason"] == "unreachable" for m in first.missing):
            print("could not set the case up:", first.status, first.missing[:2])
            return 2
        pid, held, refused = cluster.pid("n0"), [], 0
        body = json.dumps({"query": QUERY, "deadline_ms": 600_000}).encode()
        headers = {"Authorization": "Bearer " + cluster.peers["a"]["auditor_token"], "Content-Type": "application/json"}
        end = time.monotonic() + 150
        while len(held) + refused < QUERIES and alive(pid) and time.monotonic() < end:  # One at a time.
            connection = http.client.HTTPConnection(urlsplit(cluster.nodes["n0"]["url"]).netloc, timeout=30)
            try:
                connection.request("POST", "/v1/peers/a/query", body, headers)
                response = connection.getresponse()
                if response.status == 200:
                    held.append((connection, response))
                    continue
            except OSError:
                pass
            refused += 1
            connection.close()
        time.sleep(2)
        print(f"{len(held)} queries were waiting, and {refused} were refused or cut")
        if not alive(pid):
            print((cluster.node_folder("n0") / "node.log").read_text().splitlines()[-1])
            print("BUG: the node has stopped")
            return 1
        for connection, response in held:
            response.close()
            connection.close()
        print("ok: the node lives")
        return 0


sys.exit(main())
