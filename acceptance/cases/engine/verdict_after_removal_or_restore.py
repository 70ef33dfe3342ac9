#!/usr/bin/env python3
"""Two verdicts that misreport a peer which changed while the query ran.

1. c has answered, and is then removed from the directory. The answer is complete, and its `versions` should have c. It has "#4" instead, which is nobody's name.
2. b has answered at version 2, and then comes back with both disks empty, as it would from an older backup. The verdict should be `version_gone`, as it is when
   the same number comes back in another epoch. Instead the query makes dozens of attempts until its deadline, and calls b `unreachable`, while both its copies serve.
"""
import shutil
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import running

RULES = """
.decl n(x: int). .decl f(x: text).
.export f, none.
.mode none(+, ?).
none(Size, N) :- N = count { A : n(A), A < Size, n(B), n(C), A + B + C < 0 }.
"""


def during(cluster, text, deadline_ms, action):
    answers = []
    asker = threading.Thread(target=lambda: answers.append(cluster.query("a", text, deadline_ms=deadline_ms)))
    asker.start()
    time.sleep(0.7)
    action()
    asker.join()
    answer = answers[0]
    print(f"{answer.status} after {answer.seconds:.1f} s and {answer.stats['attempts']} attempt(s), versions {answer.versions}, missing {answer.missing}")
    return answer


def main():
    with running(["a", "x", "b", "y", "c"], 4, "-Xmx256m") as cluster:  # a and c on n0 and n1, b on n2 and n3
        for peer in "abc":
            cluster.put_rules(peer, RULES)
            cluster.write(peer, add={"f": [[peer]], "n": [[i] for i in range(1000)]})
        cluster.query("a", "?- none(20, N).")
        each_second = 40 / cluster.query("a", "?- none(40, N).").seconds

        def remove_c():
            cluster.command("authority", "remove", str(cluster.folder / "authority"), "--peer", "c")
            cluster.command("member", "install", str(cluster.node_folder("n0")), str(cluster.folder / "authority/directory.txt"))

        def empty_b():
            for node in ["n2", "n3"]:
                cluster.signal(node)
            time.sleep(0.5)
            for node in ["n2", "n3"]:
                shutil.rmtree(cluster.node_folder(node) / "data/peers/b")
                cluster.start_node(node)

        removed = during(cluster, f"?- f@c(X), none@a({int(12 * each_second)}, N).", 60_000, remove_c)
        restored = during(cluster, f"?- f@b(X), none@a({int(4 * each_second)}, N).", 30_000, empty_b)
        if restored.status != "incomplete":
            print("could not set the case up")
            return 2
        wrong = [not set(removed.versions) <= set(cluster.peers), [m["reason"] for m in restored.missing] != ["version_gone"]]
        print(f"BUG: {sum(wrong)} of 2 verdicts misreport the peer" if any(wrong) else "ok")
        return 1 if any(wrong) else 0


sys.exit(main())
