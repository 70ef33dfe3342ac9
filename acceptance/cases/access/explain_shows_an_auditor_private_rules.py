"""An auditor's `explain` of a standard form prints the peer's own rules: their private relations, their tests and the peers that they call.

The control explains plain queries of the same relations.
"""

import json

from _members import CONTROL, conclude, members, reply, standard_rules

OWN_RULES = """
.decl second_source(assembly: text, part: text, maker: text).
.decl under_investigation(part: text).
source(A, P, M) :- second_source(A, P, M), not under_investigation(P), makes@broker(P).

.decl takeover_target(name: text, until: date).
secret_plan(N) :- takeover_target(N, Until), Until >= today, not makes@broker(N).
"""
SECRETS = ["second_source", "under_investigation", "takeover_target", "broker"]

REQUESTS = (
    [
        {"query": '?- source("WING", P, M), status@M(P, S).'},
        {"query": "?- secret_plan(N)."},
    ]
    if CONTROL
    else [
        {"form": "portfolio", "parameters": {}},
        {"form": "recalls", "parameters": {}},
        {"form": "expiring", "parameters": {"part": "WING", "days": 30}},
        {"query": "?- form__on_day__secret_plan@acme(N, today)."},
    ]
)


def case():
    with members("acme", "broker") as cluster:
        cluster.put_rules("acme", standard_rules() + OWN_RULES)
        if reply(cluster, "acme", "GET", "/rules", token="auditor")[0] != 403:
            raise RuntimeError("an auditor may read the rules")
        wrong = []
        for request in REQUESTS:
            status, text = reply(cluster, "acme", "POST", "/explain", request, token="auditor")
            if status != 200 and "form" in request:
                raise RuntimeError(text)
            if shown := [word for word in SECRETS if word in text]:
                steps = next(
                    (part for part in json.loads(text).get("plan", "").split("\n\n") if shown[0] in part), text
                )
                wrong.append(f"{json.dumps(request)} shows {', '.join(shown)}:\n{steps.strip()}")
        return wrong


conclude(case)
