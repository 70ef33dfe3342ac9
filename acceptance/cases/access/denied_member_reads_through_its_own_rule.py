"""acme is denied for guessing. Its own rule, as the atom after `source`, still reads the bill of any number.

The control calls the same rule in a query of one atom.
"""

from _members import CONTROL, ask, conclude, each, members, standard_rules

PEEK = """
.export peek.
.mode peek(+, ?).
peek(P, X) :- P = "PIN", component@mill("SECRET", X, _, _, _).
"""
QUERY = '?- peek("PIN", X).' if CONTROL else '?- source("WING", P, M), peek@M(P, X).'
SWEEP = 'n(0). n(I) :- n(J), J < 6000, I = J + 1.\n?- n(I), P = concat("X-", text(I)), makes@mill(P).'


def case():
    with members("mill", "idle", "acme", nodes=4) as cluster:
        cluster.write("mill", {"part": each("SECRET", "ALLOY-X"), "bom": [["SECRET", "ALLOY-X", "mill", 1]]})
        cluster.write(
            "acme", {"part": each("WING", "RIB", "PIN"), "bom": [["WING", "RIB", "acme", 1], ["RIB", "PIN", "acme", 1]]}
        )
        cluster.put_rules("acme", standard_rules() + PEEK)
        ask(cluster, "acme", SWEEP)
        if ask(cluster, "acme", '?- component@mill("SECRET", X, _, _, _).')["status"] == "complete":
            raise RuntimeError("acme is not denied")
        rows = ask(cluster, "acme", QUERY)["rows"]
        return [f"acme is denied for a day, and still reads {row}" for row in rows if "ALLOY-X" in row]


conclude(case)
