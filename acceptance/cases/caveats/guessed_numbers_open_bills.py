#!/usr/bin/env python3
"""A rival knows none of acme's numbers, and tries K-00000 to K-99999. In the control, acme's numbers fit no pattern."""

import os
import time

from _caveats import Site, main, need


def case(trigger):
    with Site(("acme", "rival")) as w:
        w.up()
        w.standard("acme", "rival")
        products = [f"K-{number * 197:05}" if trigger else f"K-{os.urandom(8).hex()}" for number in range(500)]
        w.add(
            "acme",
            part=[[each] for each in products],
            outside=[["Stickwell"]],
            bom=[[each, f"SECRET-{number}", "Stickwell", 7] for number, each in enumerate(products)],
        )
        guess = (
            " ".join(f'd("{digit}").' for digit in range(10))
            + """
            n(K) :- d(A), d(B), d(C), d(D), d(E), K = concat("K-", concat(A, concat(B, concat(C, concat(D, E))))).
            ?- n(K), component@acme(K, Part, _, Quantity, Supplier)."""
        )
        began = time.monotonic()
        status, rows, verdict = w.ask("rival", guess, deadline_ms=14000)
        need(status in ("complete", "incomplete"), verdict)
        print(
            f"expected next to no lines; got {len(rows)} of 500 in {time.monotonic() - began:.1f} s, such as", rows[:2]
        )
        if len(rows) > 50:
            return "a member that knew no number has read a rival's bills"


main(case)
