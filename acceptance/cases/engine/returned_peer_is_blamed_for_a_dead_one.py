#!/usr/bin/env python3
"""A peer that was away for the first seconds of a query is named `unreachable` at the deadline, and the peer that really is dead is not named.

The query needs b, and behind b it needs c, whose two nodes are dead, and a long computation. b's nodes are paused for the first 3 s of 15.
With b never paused, the verdict names c as unreachable. It should do so here too, and should not call b unreachable, whose rows it has.
Instead it repeats the list of the last attempt that ran to its end, which was twelve seconds earlier.
"""
import signal
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import running

RULES = """
.decl n(x: int).
.export r, one.
one(1).
r(0).
r(X) :- one@c(X).
r(A) :- n(A), n(B), n(C), A + B + C < 0.
"""


def main():
    with running(["a", "x", "b", "y", "c", "z"], 6, "-Xmx256m") as cluster:  # b on n2 and n3, c on n4 and n5
        for peer in "abc":
            cluster.put_rules(peer, RULES)
        cluster.write("b", add={"n": [[i] for i in range(2000)]})
        cluster.signal("n4")
        cluster.signal("n5")
        time.sleep(1)

        def ask(deadline):
            answer = cluster.query("a", "?- r@b(X).", deadline_ms=deadline)
            named = sorted((m["peer"], m["reason"]) for m in answer.missing)
            print(f"  {answer.status} after {answer.seconds:.1f} s, rows {answer.rows}, versions {answer.versions}, missing {named}")
            return named, answer

        print("b is never paused:")
        if ("c", "unreachable") not in ask(5000)[0]:
            print("could not set the case up")
            return 2
        print("b is paused for the first 3 s:")
        for node in ["n2", "n3"]:
            cluster.signal(node, signal.SIGSTOP)
            threading.Timer(3, cluster.signal, [node, signal.SIGCONT]).start()
        named, answer = ask(15_000)
        if (0,) not in answer.rows:
            print("could not set the case up: b did not come back")
            return 2
        is_right = ("c", "unreachable") in named and ("b", "unreachable") not in named
        print("ok" if is_right else "BUG: b, which is up and has answered, is called unreachable, and c, which is dead, is not named")
        return 0 if is_right else 1


sys.exit(main())
