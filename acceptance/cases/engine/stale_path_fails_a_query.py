#!/usr/bin/env python3
"""A peer that a query does not reach, but that is still on a learnt path, makes that query end with `limit`, in the name of another peer.

A loop through b, c and d is learnt, and a write cuts it before d. Then d, which shares c's nodes, installs a few rules that are costly to plan.
The query now reaches only b and c, and should have its two rows: "a stale or false path changes no answer". But the check of d's link plans d's rules
in the query's own site, and the limit that this passes ends the site. The same graph under keys that were never learnt is the control.
"""
import re
import sys
import time
import urllib.request
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import running

LOOP = 60
RULES = """
.decl bom(assembly: text, part: text, supplier: text).
.export source, one.
one(1).
source(A, P, M) :- bom(A, P, M).
source(A, P, M) :- bom(A, C, S), source@S(C, P, M).
"""
# Each literal of a body is looked at again at each choice, so many small ones cost the most for their memory.
COSTLY = "no(). " + "".join("source(A, A, M) :- bom(A, _, M), " + "not no(), " * 250 + f"M != m{k}.\n" for k in range(90))
# The last two calls make the query outlast one round of checks, as any larger audit does.
QUERY = '?- source@b("%s0", P, M), one@c(A), one@b(A), one@c(B), B = A.'


def starts(cluster):
    text = urllib.request.urlopen(cluster.nodes["n4"]["url"] + "/metrics", timeout=10).read().decode()
    return float(re.search(r"^peerlog_paths_starts\S* (\S+)", text, re.M)[1])


def main():
    with running(["a", "x", "b", "y", "c", "z", "f0", "f1", "f2", "f3", "d"], 6, "-Xmx256m") as cluster:  # b on n2; c and d on n4
        for peer in "abcd":
            cluster.put_rules(peer, RULES)
        for i, peer in enumerate("bcd"):
            cluster.write(peer, add={"bom": [[f"L{k}", f"L{(k + 1) % LOOP}", "bcd"[(k + 1) % 3]] for k in range(i, LOOP, 3)]})
        for _ in range(60):
            cluster.query("a", '?- source@b("L0", P, M).')
            if starts(cluster) > 0:
                break
            time.sleep(0.5)
        else:
            print("could not set the case up: the loop was not learnt")
            return 2
        cluster.write("c", remove={"bom": [["L1", "L2", "d"]]}, add={"bom": [["L1", "END", "b"], ["N1", "END", "b"]]})
        cluster.write("b", add={"bom": [["N0", "N1", "c"]]})
        cluster.put_rules("d", RULES + COSTLY)

        failed = {}
        for keys, what in [("N", "never learnt"), ("L", "once a loop")]:
            answers = [cluster.query("a", QUERY % keys) for _ in range(5)]
            failed[keys] = sum(answer.status != "complete" or len(answer.rows) != 2 for answer in answers)
            print(f"{what}:", [(answer.status, len(answer.rows), [(m["peer"], m["reason"]) for m in answer.missing]) for answer in answers])
        if failed["N"]:
            print("could not set the case up")
            return 2
        print(f"BUG: {failed['L']} of 5 queries were ended by the rules of a peer that they do not reach" if failed["L"] else "ok")
        return 1 if failed["L"] else 0


sys.exit(main())
