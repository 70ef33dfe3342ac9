#!/usr/bin/env python3
"""A rule uses each step twice, 25 steps deep. The control is 5 deep."""

from _caveats import Site, main, need


def case(trigger):
    with Site() as w:
        w.up()
        w.program(
            "x",
            """.decl pair(whole: int, left: int, right: int). .export pair, ok.
                          ok(0). ok(W) :- pair(W, L, R), ok(L), ok(R).""",
        )
        depth = 25 if trigger else 5
        w.add("x", pair=[[level + 1, level, level] for level in range(depth)])
        need(w.ask("x", f"?- ok({depth}).")[1], "the row is not in the answer")
        code, reply = w.call("x", "POST", "/why", {"query": f"?- ok({depth}).", "row": []}, timeout=40)
        print("expected a proof; got", code, str(reply)[:300])
        if code != 200 or not reply.get("proof"):
            return f"a row that rests on {depth} facts has no proof"


main(case)
