"""B900: `form__is_dated` tells any member whom a peer's narrowed `certificate_of` asks, and for which relation.

The control asks `accepted`, whose export it has, and `certificate_of` itself.
"""

import json

from _access import CONTROL, conclude, must, small, standard_rules

USUAL = ".export source, component, status, certified, certificate_of, evidence, accepted."
NARROWED = ".export accepted.\n.export source, component, status, certified, certificate_of, evidence to self."

with small(["maker", "rival", "testlab"]) as cluster:
    rules = standard_rules()
    if USUAL not in rules:
        raise RuntimeError("the standard rules have other exports")
    cluster.put_rules(
        "testlab",
        ".decl defence_approval(part: text, standard: text, first: date, last: date).\n.export defence_approval to maker.",
    )
    cluster.put_rules(
        "maker",
        rules.replace(USUAL, NARROWED) + "certificate_of(P, S, F, U) :- defence_approval@testlab(P, S, F, U).\n",
    )
    queries = (
        ["?- accepted@maker(S).", '?- certificate_of@maker("P-1", S, F, U).']
        if CONTROL
        else ["?- form__is_dated@maker(N)."]
    )
    answers = [must(cluster, "rival", "POST", "/query", {"query": query}, token="auditor") for query in queries]
    seen = json.dumps([[answer["missing"], answer["versions"]] for answer in answers])
    conclude(
        "rival learns neither the certifier nor its relation",
        seen,
        "testlab" not in seen and "defence_approval" not in seen,
    )
