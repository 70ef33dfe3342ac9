"""The primary's machine is replaced, by membership.md, while all copies run. The control has two copies."""

from _moves import CONTROL, Moves, finish


def case():
    with Moves(2 if CONTROL else 3) as w:
        old, *replicas = w.begin()
        w.replace(old, "new", ["new", *replicas])
        print("expected: the old machine, which still runs, answers the roll call, and the new primary takes writes")
        version = w.writes("new", "second", 35)
        w.show("new", *replicas)
        if not version:
            return f"no write in 35 s, though no machine has failed; the old machine says {w.status(old)['state']}"


finish(case)
