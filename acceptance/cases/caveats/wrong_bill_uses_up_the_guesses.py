#!/usr/bin/env python3
"""A bill has 6,000 numbers that their maker lacks, and the buyer asks which are uncertified. The bill is the buyer's
own, and then a supplier's that calls nobody. The maker shares no node with the buyer. The control has 2,000."""

from _caveats import Site, main

PEERS = ("buyer", "p", "maker", "q")  # The buyer is on n0 and n1, and the maker on n2 and n3.


def case(trigger):
    with Site(PEERS, nodes=4) as w:
        w.up()
        w.standard("buyer", "maker")
        w.program("p", ".decl source(a: text, p: text, m: text). .export source.")
        w.add("maker", part=[["KIT"], ["PIN"]], raw=[["PIN"]], bom=[["KIT", "PIN", "maker", 1]])
        numbers = range(6000 if trigger else 2000)
        w.add("buyer", part=[["TOP"]], bom=[["TOP", f"K-{n}", "maker", 1] for n in numbers])
        w.add("p", source=[["TOP", f"L-{n}", "maker"] for n in numbers])
        for holder in ("buyer", "p"):
            query = f'?- source@{holder}("TOP", P, M), status@M(P, S), S != certified.'
            status, rows, verdict = w.ask("buyer", query, deadline_ms=14_000)
            print(f"the bill of {holder}: {status}, {len(rows)} rows", verdict.get("missing"))
            if status != "complete" or len(rows) != len(numbers):
                return "an audit of a wrong bill is taken for a sweep"


main(case)
