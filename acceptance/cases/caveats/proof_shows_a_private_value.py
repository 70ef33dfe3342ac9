#!/usr/bin/env python3
"""A rule joins a private relation to a public one. The control moves that body into a private relation."""

from _caveats import Site, main, need


def case(trigger):
    with Site(("acme", "rival")) as w:
        w.up()
        body = "contract(P, S), approved(S)."
        w.program(
            "acme",
            ".decl contract(part: text, supplier: text). .decl approved(supplier: text). .export ok, approved.\n"
            + (f"ok(P) :- {body}" if trigger else f"ok(P) :- inner(P). inner(P) :- {body}"),
        )
        w.add("acme", contract=[["PIN", "Stickwell"]], approved=[["Stickwell"], ["Smelt"], ["Forge"]])
        code, proof = w.call("rival", "POST", "/why", {"query": "?- ok@acme(P).", "row": ["PIN"]}, role="auditor")
        need(code == 200, proof)
        print("expected no supplier in the proof; got", proof)
        if "Stickwell" in str(proof):
            return "the proof tells a rival who has the private contract"


main(case)
