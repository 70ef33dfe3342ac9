#!/usr/bin/env python3
""""`deadline` and `limit` are for a query that is too big in itself", and a large query "harms no other".

On a one-core node, all virtual threads share one carrier, and a large ordered answer is put out by one that never yields.
For those seconds another token's five-row ordered query, whose evaluation is long over, gets no verdict: it ends with 429 after
its deadline, or with `deadline`. The same query without `order by` is answered throughout. Forms take the same way as `order by`.
"""

import collections
import os
import socket
import sys
import threading
import traceback
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import running
from common import outcome, port_of, query_request, random_text


def main():
    with running(["a"], 2, "-Xmx768m -XX:ActiveProcessorCount=1") as cluster:
        cluster.put_rules("a", ".decl n(x: int).\n.decl note(id: int, body: text).\n.export n, note.")
        cluster.write("a", {"n": [[x] for x in range(1000)], "note": [[x, random_text(280)] for x in range(1000)]})
        seen = {"?- n(X), X < 5 order by X.": collections.Counter(), "?- n(X), X < 5.": collections.Counter()}
        is_over = threading.Event()

        def ask_again_and_again(text):
            while not is_over.wait(0.2):
                seen[text][outcome(cluster, "a", text, deadline_ms=1500)] += 1

        for text in seen:
            assert outcome(cluster, "a", text) == "complete"
        askers = [threading.Thread(target=ask_again_and_again, args=(text,)) for text in seen]
        for each in askers:
            each.start()
        try:
            with socket.create_connection(("127.0.0.1", port_of(cluster, "n0")), 130) as connection:
                connection.sendall(query_request(cluster, "a", "?- n(X), note(Y, Body) order by Body.", 120_000, "text/csv", "owner"))
                head = connection.recv(2000)
        finally:
            is_over.set()
            for each in askers:
                each.join()
        assert head.startswith(b"HTTP/1.1 200"), head
        ordered, plain = (dict(each) for each in seen.values())
        return set(ordered) != {"complete"}, f"beside one large ordered answer, small ordered queries gave {ordered}, and plain ones {plain}"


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
