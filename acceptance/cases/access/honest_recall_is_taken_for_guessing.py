"""mill exports `evidence` only to its customers. One plain `recalls` of 8,000 true lots has acme denied for a day, and named as a guesser.

In the control, mill keeps the standard exports.
"""

from _members import CONTROL, PAST, chain, conclude, edited, form, members, named_as_guessing, standard_rules

LOTS = 8000


def case():
    with members("acme", "forge", "mill", nodes=3) as cluster:
        if not CONTROL:
            cluster.put_rules(
                "mill",
                edited(
                    standard_rules(),
                    "certificate_of, evidence, accepted.",
                    "certificate_of, accepted.\n.export evidence to self, forge, acme.",
                ),
            )
        chain(cluster)
        cluster.write("forge", {"lot_input": [["STRUT", f"S-{i}", "BAR", "mill", f"B-{i}"] for i in range(LOTS)]})
        cluster.write("acme", {"lot_input": [["WING", f"SN-{i}", "STRUT", "forge", f"S-{i}"] for i in range(LOTS)]})
        cluster.write("mill", {"notice": [["N-18", "BAR", "mill", "B-7", "crack", PAST]]})
        if form(cluster, "acme", "upstream", part="WING")["status"] != "complete":
            raise RuntimeError("the audit is incomplete")

        wrong = []
        for name, parameters in (
            ("recalls", {}),
            ("recalls, again", {}),
            ("recalls of one serial number", {"part": "WING", "lot": "SN-7"}),
        ):
            answer = form(cluster, "acme", "recalls", **parameters)
            affected = [row[1] for row in answer["rows"] if row[9] == "affected"]
            if answer["status"] != "complete" or affected != ["SN-7"]:
                wrong.append(
                    f"{name}: {answer['status']}, affected {affected}, {len(answer['rows'])} rows, {answer['missing']}"
                )
        if named := named_as_guessing(cluster, "mill"):
            wrong.append(f"mill's status says that {named} guesses its numbers")
        return wrong


conclude(case)
