"""`why` gives 404, "that row is not in the answer", for a row that the portfolio has just given.

forge's own rule gives PRIMER as a source of STRUT, but not what is inside it. RESIN, inside PRIMER, has no certificate.
The trigger is that the product with STRUT sorts before the one whose bill has PRIMER.
"""

from _audits import CONTROL, certificates, conclude, each, form, members, standard_rules, why

OWN_RULES = """
.decl consumable(assembly: text, part: text, maker: text).
source(A, P, M) :- consumable(A, P, M).
"""


def case():
    with members("acme", "forge", "chem") as cluster:
        with_strut = "WING" if CONTROL else "FLAP"
        cluster.put_rules("forge", standard_rules() + OWN_RULES)
        cluster.write(
            "chem",
            {
                "part": each("PRIMER", "RESIN"),
                "raw": each("RESIN"),
                "bom": [["PRIMER", "RESIN", "chem", 1]],
                "certificate": certificates("PRIMER"),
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
                "part": each(with_strut, "TAIL"),
                "product": each(with_strut, "TAIL"),
                "certificate": certificates(with_strut, "TAIL"),
                "bom": [[with_strut, "STRUT", "forge", 1], ["TAIL", "PRIMER", "chem", 1]],
            },
        )
        answer = form(cluster, "acme", "portfolio")
        if answer["status"] != "complete" or not answer["cells"]:
            raise RuntimeError("the portfolio has no finding")
        replies = [
            (row, *why(cluster, "acme", {"form": "portfolio", "as_of": answer["versions"]}, row))
            for row in answer["cells"]
        ]
        return [f"why gives {status} for {row}: {reply}" for row, status, reply in replies if status != 200]


conclude(case)
