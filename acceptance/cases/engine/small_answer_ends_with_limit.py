#!/usr/bin/env python3
"""Two small queries on idle nodes end with `limit`, "needs more memory than one query may have", though neither is too big in itself.

1. A part with a description of 300 bytes has 20,000 lots. Joined by way of the maker's name, the query ends with `limit` and no rows, every time.
   With the maker written as a constant, it gives the 20,000 rows. One expansion's answers are each joined to the first row in one batch, which passes 4 MiB.
2. Sixty peers on one node have a table of 1,000 facts written as rules. The first query that calls them all ends with `limit`, and the second has its 60 rows.
   All the plans for one batch of calls are made in one slice, and a slice may plan only so much.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import running

RULES = ".decl item(p: text, maker: text, description: text). .decl lot(p: text, n: int). .decl member(m: text). .export item, lot, member."


def ask(cluster, text):
    answer = cluster.query("a", text)
    print(f"{text}  {answer.status}, {len(answer.rows)} rows, {[(m['peer'], m['reason']) for m in answer.missing]}")
    return len(answer.rows) if answer.status == "complete" else None


def main():
    peers = ["a", "x", "b", "y"] + [f"m{i}" for i in range(240)]
    with running(peers, 4, "-Xmx700m") as cluster:
        members = peers[6::4]  # on b's nodes
        for peer in "ab":
            cluster.put_rules(peer, RULES)
        cluster.write("b", add={"item": [["P", "b", "d" * 300]], "lot": [["P", i] for i in range(20_000)]})
        cluster.write("a", add={"member": [[peer] for peer in members]})
        for peer in members:
            cluster.put_rules(peer, ".export code.\n" + "\n".join(f'code("{peer}-{i}", {i}).' for i in range(1000)))

        if ask(cluster, '?- item@b("P", M, D), lot@b("P", N).') != 20_000:
            print("could not set the case up")
            return 2
        refused = [ask(cluster, '?- item@b("P", M, D), lot@M("P", N).') != 20_000, ask(cluster, "?- member(M), code@M(C, 7).") != 60]
        ask(cluster, "?- member(M), code@M(C, 7).")
        print(f"BUG: {sum(refused)} of 2 small queries ended as too big" if any(refused) else "ok")
        return 1 if any(refused) else 0


sys.exit(main())
