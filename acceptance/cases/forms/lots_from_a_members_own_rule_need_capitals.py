"""Where a member's own rule feeds `lot_input`, a lot that is not written in capitals loses its inputs.

acme keeps its batch records in a table of its own. Lot 1 has the bad heat, and lot 2 a good one. The trigger is their lower case.
"""

from _audits import CONTROL, conclude, each, form, members, standard_rules

OWN_RULES = """
.decl batch_record(part: text, lot: text, input: text, maker: text, input_lot: text, operator: text).
lot_input(P, L, C, M, W) :- batch_record(P, L, C, M, W, _).
"""


def case():
    with members("acme", "mill") as cluster:
        bad, good = ("SN-1", "SN-2") if CONTROL else ("sn-1", "sn-2")
        cluster.put_rules("acme", standard_rules() + OWN_RULES)
        cluster.write(
            "mill",
            {"part": each("BAR"), "raw": each("BAR"), "notice": [["N-1", "BAR", "mill", "H1", "cracks", "2026-01-01"]]},
        )
        cluster.write(
            "acme",
            {
                "part": each("DOOR"),
                "product": each("DOOR"),
                "bom": [["DOOR", "BAR", "mill", 1]],
                "batch_record": [
                    ["DOOR", bad, "BAR", "mill", "H1", "Dana"],
                    ["DOOR", good, "BAR", "mill", "H2", "Dana"],
                ],
                "shipment": [["DOOR", lot, "Northern Air", "2027-01-01"] for lot in (bad, good)],
            },
        )
        answer = form(cluster, "acme", "recalls")
        if answer["status"] != "complete":
            raise RuntimeError("the answer is incomplete")
        found = sorted((row["Lot"], row["PartLot"], row["Status"]) for row in answer["rows"])
        return [] if found == [(bad, "H1", "affected")] else [f"only {bad} has H1, but the rows are {found}"]


conclude(case)
