"""`products` and `portfolio` pass a product that fails its own audit, since another product reaches the line that it does not.

forge's own rule gives a process material as a source, but not what is inside it. So the audit of WING has `unreached_line`.
The trigger is a second product, TAIL, which has that material in its bill.
"""

from _audits import CONTROL, certificates, conclude, each, form, members, standard_rules

OWN_RULES = """
.decl consumable(assembly: text, part: text, maker: text).
source(A, P, M) :- consumable(A, P, M).
"""


def case():
    with members("acme", "forge", "chem") as cluster:
        cluster.put_rules("forge", standard_rules() + OWN_RULES)
        cluster.write(
            "chem",
            {
                "part": each("PRIMER", "RESIN", "TAPE"),
                "raw": each("RESIN", "TAPE"),
                "bom": [["PRIMER", "RESIN", "chem", 1]],
                "certificate": certificates("PRIMER", "RESIN", "TAPE"),
            },
        )
        cluster.write(
            "forge",
            {
                "part": each("STRUT"),
                "raw": each("STRUT"),
                "certificate": certificates("STRUT"),
                "consumable": [["STRUT", "PRIMER", "chem"]],
            },
        )
        cluster.write(
            "acme",
            {
                "part": each("WING", "TAIL"),
                "product": each("WING", "TAIL"),
                "certificate": certificates("WING", "TAIL"),
                "bom": [["WING", "STRUT", "forge", 1], ["TAIL", "TAPE" if CONTROL else "PRIMER", "chem", 1]],
            },
        )
        own, products, portfolio = (
            form(cluster, "acme", "upstream", part="WING"),
            form(cluster, "acme", "products"),
            form(cluster, "acme", "portfolio"),
        )
        if {own["status"], products["status"], portfolio["status"]} != {"complete"}:
            raise RuntimeError("an answer is incomplete")
        findings = {
            "upstream": own["findings"],
            "products": next(row["Findings"] for row in products["rows"] if row["Product"] == "WING"),
            "portfolio": sum(row["Result"] == "finding" and "WING" in row["Products"] for row in portfolio["rows"]),
        }
        print("findings of WING:", findings)
        return [f"the forms disagree on WING: {findings}"] if len(set(findings.values())) > 1 else []


conclude(case)
