"""acme keeps its bills and sales in tables of its own, from which its rules give `part`, `bom` and `shipment`.

New rules take PIN from the bill after lot S1 was shipped. In the control, `part` also has a stored row.
"""

from _audits import CONTROL, conclude, each, form, members, standard_rules

OWN = """
.decl erp(assembly: text, part: text, supplier: text).
.decl sold(part: text, lot: text).
part(A) :- erp(A, _, _).
shipment(P, Lot, "Northern Air", 2026-02-02) :- sold(P, Lot).
bom(A, P, S, 1) :- erp(A, P, S)"""


def case():
    with members("acme", "forge") as cluster:
        notice = ["N-1", "PIN", "forge", "H1", "cracks", "2026-01-01"]
        cluster.write("forge", {"part": each("PIN", "BOLT"), "raw": each("PIN", "BOLT"), "notice": [notice]})
        rules = standard_rules() + OWN
        cluster.put_rules("acme", rules + ".")
        facts = {"erp": [["DOOR", "PIN", "forge"], ["DOOR", "BOLT", "forge"]], "sold": [["DOOR", "S1"]]}
        cluster.write("acme", facts | ({"part": each("DOOR")} if CONTROL else {}))
        if form(cluster, "acme", "recalls")["findings"] != 1:
            raise RuntimeError("the notice is not found at first")
        cluster.put_rules("acme", rules + ', P != "PIN".')
        after = form(cluster, "acme", "recalls")
        print(after["status"], after["findings"], after["cells"])
        return [] if any(row["Notice"] == "N-1" for row in after["rows"]) else ["the notice no longer reaches S1"]


conclude(case)
