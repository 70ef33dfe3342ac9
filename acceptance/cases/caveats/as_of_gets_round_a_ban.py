#!/usr/bin/env python3
"""X is banned at b before acme stores it, so it was never shown. The control asks at the latest versions."""

from _caveats import Site, main


def case(trigger):
    with Site(("acme", "b", "rival")) as w:
        w.up()
        before = w.program("b", ".decl banned(x: text). .export banned.")
        w.add("b", banned=[["X-1"]])
        w.program("acme", ".decl secret(x: text). .export shown. shown(X) :- secret(X), not banned@b(X).")
        w.add("acme", secret=[["X-1"], ["open"]])
        status, rows, _ = w.ask("rival", "?- shown@acme(X).", **({"as_of": {"b": before}} if trigger else {}))
        print("expected only 'open', or a denial; got", status, rows)
        if "X-1" in rows:
            return "a row that was at no time readable was given to a rival"


main(case)
