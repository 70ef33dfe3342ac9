"""stock sells on forge's PIN, and acme has traced lot H1 of it, for which forge has a notice.

One night stock stops buying and listing PIN, and the next it makes a PIN of its own. In the control, that is one write.
"""

from _audits import CONTROL, conclude, each, form, members


def case():
    with members("acme", "stock", "forge") as cluster:
        notice = ["N-1", "PIN", "forge", "H1", "cracks", "2026-01-01"]
        cluster.write("forge", {"part": each("PIN", "ROD"), "raw": each("PIN", "ROD"), "notice": [notice]})
        bought = {"product": each("PIN"), "raw": each("PIN"), "bom": [["KIT", "PIN", "forge", 1]]}
        cluster.write("stock", {"part": each("KIT"), "product": each("KIT"), "bom": [["KIT", "ROD", "forge", 1]]})
        cluster.write("stock", bought)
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
        if not CONTROL:
            cluster.write("stock", remove=bought)
        made = {"part": each("PIN"), "bom": [["PIN", "ROD", "forge", 1], ["KIT", "PIN", "stock", 1]]}
        cluster.write("stock", made, remove=bought)
        after = form(cluster, "acme", "recalls")
        print(after["status"], after["findings"], after["cells"])
        return [] if any(row["Notice"] == "N-1" for row in after["rows"]) else ["the notice no longer reaches S1"]


conclude(case)
