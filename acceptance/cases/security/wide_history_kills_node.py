#!/usr/bin/env python3
"""A member's checkpoint holds one wide fact that came and went in each of the last 256 versions. Four queries of it kill the replica's host.

Should: "A member's frames can't fill a node's memory" (SECURITY.md, P90).
Does: a checkpoint may have facts of 512 KiB, and Scan.fill keeps all of one fact's recent events, whatever its bound of 1 MiB says.
"""

import itertools
from concurrent.futures import ThreadPoolExecutor

from partner import *

RULES = f".decl wide({', '.join(f'c{n}: text' for n in range(64))}).\n.export some.\nsome(1) :- wide({', '.join(['_'] * 64)})."
FACT = ["a" * 8192] * 64


def attack(last_toggle):
    """The same number of bytes either way. In the control the history is 300 versions in the past."""
    with running(["acme", "other", "mal"], 3, java_options=os.environ.get("HEAP", "-Xmx512m")) as cluster:  # mal's replica shares n0 with acme's primary
        pid, mal = cluster.pid("n0"), Partner(cluster, "mal")
        pieces = (record(text_event(1, FACT, v, False)) + record(text_event(1, FACT, v)) for v in range(2, 258))
        mal.install(last_toggle, itertools.chain([first_piece(last_toggle, RULES)], pieces))
        require(outcome(cluster, "acme", "d(1). ?- d(X).") == "complete", "acme does not answer before the query")
        with ThreadPoolExecutor(4) as pool:
            print("mal's queries:", list(pool.map(lambda _: outcome(cluster, "mal", "?- some(X).", copy="replica"), range(4))))
        time.sleep(3)
        print("n0 is", "alive" if alive(pid) else "dead:\n" + log_of(cluster, "n0")[-900:])
        return alive(pid)


def case():
    require(attack(557), "the control killed the node")
    return None if attack(257) else "one checkpoint and four queries killed the node of acme's primary"


main(case)
