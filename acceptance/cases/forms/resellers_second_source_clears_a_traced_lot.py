"""stock buys PIN from forge, lists it as raw, and sells it on. acme has traced lot H1 of it, for which forge has a notice.

stock then adds a non-member as a second source of PIN, and removes nothing. In the control, it also lists PIN in `product`.
"""

from _audits import CONTROL, conclude, each, form, members


def case():
    with members("acme", "stock", "forge") as cluster:
        notice = ["N-1", "PIN", "forge", "H1", "cracks", "2026-01-01"]
        cluster.write("forge", {"part": each("PIN"), "raw": each("PIN"), "notice": [notice]})
        stocks = {"part": each("KIT"), "raw": each("PIN"), "bom": [["KIT", "PIN", "forge", 1]]}
        cluster.write("stock", stocks | {"product": each("KIT", "PIN") if CONTROL else each("KIT")})
        cluster.write(
            "acme",
            {
                "part": each("DOOR"),
                "bom": [["DOOR", "PIN", "stock", 1]],
                "lot_input": [["DOOR", "S1", "PIN", "stock", "H1"]],
                "shipment": [["DOOR", "S1", "Northern Air", "2026-02-02"]],
            },
        )
        if form(cluster, "acme", "recalls")["findings"] != 1:
            raise RuntimeError("the notice is not found at first")
        cluster.write("stock", {"outside": each("Alder"), "bom": [["KIT", "PIN", "Alder", 1]]})
        after = form(cluster, "acme", "recalls")
        print(after["status"], after["findings"], after["cells"])
        return [] if any(row["Notice"] == "N-1" for row in after["rows"]) else ["the notice no longer reaches S1"]


conclude(case)
