"""acme keeps its restricted list from its own auditors. `screen` still tells them which topics it has.

The control asks `restricts` itself.
"""

import json

from _members import CONTROL, conclude, each, edited, members, reply, standard_rules


def outcome(cluster, topic):
    request = (
        {"query": f'?- restricts("{topic.upper()}", V, L).'}
        if CONTROL
        else {"form": "screen", "parameters": {"topic": topic}}
    )
    status, text = reply(cluster, "acme", "POST", "/query", request, token="auditor")
    last = json.loads(text.strip().splitlines()[-1])
    return status, last["error"]["message"].replace(topic, "TOPIC") if status != 200 else [
        one["reason"] for one in last["missing"]
    ]


def case():
    with members("acme", "forge") as cluster:
        cluster.put_rules(
            "acme",
            edited(standard_rules(), "own_notice, restricts, bought_only to self", "own_notice, bought_only to self"),
        )
        cluster.write(
            "acme", {"part": each("WING"), "raw": each("WING"), "restricted": [["forced labour", "yes", "legal"]]}
        )
        listed, unlisted = outcome(cluster, "forced labour"), outcome(cluster, "pfas")
        return (
            []
            if listed == unlisted
            else [f"a topic that is on the private list gives {listed}, and another gives {unlisted}"]
        )


conclude(case)
