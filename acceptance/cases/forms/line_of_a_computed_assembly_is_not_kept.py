"""acme's own rule gives its bills from a table of its own, and puts the assembly's number in capitals.

The row for PIN is then removed, after lot S1 of DOOR was shipped. In the control, the rule takes the number as it is.
"""

from _audits import CONTROL, conclude, each, form, members, standard_rules

RULE = "bom(A, P, S, 1) :- " + ("erp(A, P, S)." if CONTROL else "erp(X, P, S), A = upper(X).")
NAME = "DOOR" if CONTROL else "door"


def case():
    with members("acme", "forge") as cluster:
        notice = ["N-1", "PIN", "forge", "H1", "cracks", "2026-01-01"]
        cluster.write("forge", {"part": each("PIN", "BOLT"), "raw": each("PIN", "BOLT"), "notice": [notice]})
        cluster.put_rules("acme", f"{standard_rules()}\n.decl erp(assembly: text, part: text, supplier: text).\n{RULE}")
        cluster.write(
            "acme",
            {
                "part": each("DOOR"),
                "product": each("DOOR"),
                "erp": [[NAME, "PIN", "forge"], [NAME, "BOLT", "forge"]],
                "shipment": [["DOOR", "S1", "Northern Air", "2026-02-02"]],
            },
        )
        if form(cluster, "acme", "recalls")["findings"] != 1:
            raise RuntimeError("the notice is not found at first")
        cluster.write("acme", remove={"erp": [[NAME, "PIN", "forge"]]})
        after = form(cluster, "acme", "recalls")
        print(after["status"], after["findings"], after["cells"])
        return [] if any(row["Notice"] == "N-1" for row in after["rows"]) else ["the notice no longer reaches S1"]


conclude(case)
