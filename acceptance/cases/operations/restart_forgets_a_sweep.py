"""B1556: a restart of the maker's nodes lets a member that was denied guess again, and `peerlog status` turns well.

In the control the nodes keep running.
"""

from _operations import Site, main


def case(trigger: bool) -> str | None:
    with Site(peers=("x", "rival")) as w:
        w.up()
        w.rules("n0", w.cli("rules", "standard").stdout)
        w.add(part=[["K"], ["PIN"]], raw=[["PIN"]], bom=[["K", "PIN", "x", 1]])
        w.rules("n1", peer="rival")
        w.add("rival", f=[[f"G-{number}"] for number in range(12_000)])

        def state() -> tuple[list, bool]:
            rows = w.query("n1", "rival", '?- source@x("K", P, M).')[1]
            return rows, "numbers_guessed" in w.show("status", "--format", "json").stdout

        w.query("n1", "rival", "?- f(G), source@x(G, P, M).", deadline_ms=14_000)
        if state() != ([], True):
            raise RuntimeError("the sweep was not stopped")
        for node in w.port if trigger else ():
            w.stop(node)
            w.start(node)
            for peer in w.peers:
                w.need("n0", "n1", peer=peer)
        rows, is_named = state()
        return None if is_named and not rows else f"the rival reads {rows}, and status names it: {is_named}"


main(case)
