"""A serving replica's key is changed, by membership.md, with no fault. The control has two copies."""

import time

from _moves import CONTROL, Moves, finish


def case():
    with Moves(2 if CONTROL else 3) as w:
        nodes = w.begin()
        w.change_key(nodes[1], nodes)
        time.sleep(6)  # The node must have taken its new key.
        print("expected: writes go on")
        version = w.writes(nodes[0], "second", 30)
        w.show(*nodes)
        if not version:
            return "no write in 30 s, though all the nodes run"


finish(case)
