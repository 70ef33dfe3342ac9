"""A maker exports `evidence` only to itself. `recalls` and `screen` must name it with `denied`, as `upstream` does (P33, P151).

With --control it narrows `source` and `component` too.
"""

from _forms import CONTROL, form, member, run, standard_rules
from cluster import running

PUBLIC = ["source", "component", "status", "certified", "certificate_of", "evidence", "accepted"]


def case():
    standard = standard_rules()
    narrowed = ["source", "component", "evidence"] if CONTROL else ["evidence"]
    line = f".export {', '.join(PUBLIC)}."
    assert line in standard
    narrow = standard.replace(
        line,
        f".export {', '.join(name for name in PUBLIC if name not in narrowed)}.\n.export {', '.join(narrowed)} to self.",
    )
    with running(["acme", "smelt"], 2, "-Xmx256m") as cluster:
        member(
            cluster,
            "acme",
            standard,
            [("DOOR", "ORE", "smelt")],
            product=[["DOOR"]],
            restricted=[["origin", "XX", "list"]],
        )
        member(cluster, "smelt", narrow, raw=["ORE"])
        wrong = []
        for name, parameters in [("upstream", {"part": "DOOR"}), ("recalls", {}), ("screen", {"topic": "origin"})]:
            missing = form(cluster, "acme", name, **parameters)[1]["missing"]
            print(name, missing)
            if {(each["peer"], each["reason"]) for each in missing} != {("smelt", "denied")}:
                wrong.append(f"{name} does not say that smelt denied it")
        return wrong


run(case)
