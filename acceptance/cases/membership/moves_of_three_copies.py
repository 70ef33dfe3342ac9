"""The recipes of membership.md and three-copies.md for moving, dropping, adding and removing, with three copies."""

from _moves import finish
from _recipes import Recipes


def case() -> None:
    with Recipes() as w:
        nodes = w.found()

        w.cli("authority", "remove", w.auth, "--peer", "x")
        for node in nodes:
            w.cli("member", "request", w.dir(node))
        w.cli("authority", "admit", w.auth, *(w.dir(node) / "request.pem" for node in nodes), w.signed(nodes))
        for node in nodes:
            w.install(node, everything=True)
        w.check("a removal and a return", nodes)

        w.place(nodes := ["n2", "n0", "n1"])
        w.check("a swap", nodes)

        w.bring("a", nodes := ["n2", "a", "n1"])
        w.check("a moved replica", nodes)

        w.bring("b", nodes := ["b", "a", "n1"])
        w.check("a moved primary", nodes)
        w.stop("n2")

        w.place(nodes := ["b", "n1"])
        w.check("a dropped replica", nodes)

        w.place(nodes := ["b", "n1", "n0"])
        w.check("an added replica", nodes)


finish(case)
