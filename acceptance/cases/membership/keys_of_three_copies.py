"""The recipes of membership.md for keys, certificates, addresses and machines, with three copies."""

from _moves import finish
from _recipes import Recipes


def case() -> None:
    with Recipes() as w:
        nodes = w.found()
        for node in nodes:
            w.change_key(node, nodes)
            w.check(f"a new key at {node}", nodes)

        w.cli("member", "request", w.dir("n2"))
        w.cli("authority", "admit", w.auth, w.dir("n2") / "request.pem")
        w.install("n2", everything=True)
        w.check("a renewal", nodes)

        w.cli("authority", "rotate", w.auth)
        for node in nodes:
            w.install(node, everything=True)
        w.cli("authority", "retire", w.auth)
        w.install("n0")
        w.check("a new key of the authority", nodes)

        w.stop("n2")
        w.port["n2"] = w.next_port + 50
        w.cli("member", "request", w.dir("n2"), "--host", "127.0.0.1", "--port", w.port["n2"])
        w.cli("authority", "admit", w.auth, w.dir("n2") / "request.pem", w.signed(nodes))
        w.install("n2", everything=True)
        w.start("n2")
        w.check("a new address", nodes)

        for place, name in enumerate(list(nodes)):
            nodes[place] = f"new-{name}"
            w.replace(name, nodes[place], nodes)
            w.check(f"a new machine for {name}", nodes)
            w.stop(name)


finish(case)
