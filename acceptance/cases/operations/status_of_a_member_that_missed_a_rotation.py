"""B1360: both of x's nodes are off while the authority changes its key. Nobody links to them, and all is called well.

In the control they are given their new certificates before they start.
"""

from _operations import Site, main
from world import eventually


def case(trigger: bool) -> str | None:
    with Site(peers=("x", "p", "y"), nodes=4) as w:  # x is on n0 and n1, and y on n2 and n3.
        w.cli("authority", "remove", w.auth, "--peer", "p")
        del w.peers["p"]
        for step in ("rotate", "retire"):
            w.cli("authority", step, w.auth)
        for node in ("n2", "n3") if trigger else w.port:
            w.install(node, True)
        w.up()
        w.rules("n0")
        if eventually(lambda: w.query("n2", "y", "?- f@x(K).")[0] == "complete", 8):
            return None
        return "all is well with a member that nobody links to" if w.show("status").returncode == 0 else None


main(case)
