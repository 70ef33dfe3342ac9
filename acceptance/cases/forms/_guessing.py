"""acme's WING has forge's STRUT, which has mill's BAR, which has mill's ORE."""

import contextlib

from _audits import ask, certificates, each, members, standard_rules

NARROWED = (".export source, component, status,", ".export source, component to self, acme.\n.export status,")


@contextlib.contextmanager
def chain(forge_narrows):
    with members("acme", "forge", "mill", nodes=3) as cluster:
        if forge_narrows:
            cluster.put_rules("forge", standard_rules().replace(*NARROWED))
        cluster.write(
            "mill",
            {
                "part": each("BAR", "ORE"),
                "raw": each("ORE"),
                "bom": [["BAR", "ORE", "mill", 1]],
                "certificate": certificates("BAR", "ORE"),
            },
        )
        cluster.write(
            "forge", {"part": each("STRUT"), "bom": [["STRUT", "BAR", "mill", 1]], "certificate": certificates("STRUT")}
        )
        cluster.write(
            "acme", {"part": each("WING"), "bom": [["WING", "STRUT", "forge", 1]], "certificate": certificates("WING")}
        )
        yield cluster


def use_up_the_budget(cluster):
    """One of acme's auditors asks mill about numbers that it does not have, until it is denied."""
    for batch in range(10):
        query = f'n(0). n(I) :- n(J), J < 3000, I = J + 1.\n?- n(I), P = concat("X{batch}-", text(I)), makes@mill(P).'
        if ask(cluster, "acme", {"query": query})["status"] != "complete":
            return
    raise RuntimeError("mill never denies the guesses")
