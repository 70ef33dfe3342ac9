"""Every product passes its own audit, but the complete portfolio has an open finding that affects 0 products.

forge's own rules give its process materials as sources. acme waives one of them. The trigger is that the waiver names a `product`.
"""

from _audits import CONTROL, FOREVER, certificates, conclude, each, form, members, standard_rules

OWN_RULES = """
.decl consumable(assembly: text, part: text, maker: text).
source(A, P, M) :- consumable(A, P, M).
source(A, P, M) :- consumable(A, C, S), source@S(C, P, M).
"""


def case():
    with members("acme", "forge") as cluster:
        cluster.put_rules("forge", standard_rules() + OWN_RULES)
        cluster.write(
            "forge",
            {
                "part": each("STRUT", "FLUX"),
                "raw": each("STRUT", "FLUX"),
                "certificate": certificates("STRUT"),
                "consumable": [["STRUT", "FLUX", "forge"]],
            },
        )
        cluster.write(
            "acme",
            {
                "part": each("WING"),
                "product": each("WING"),
                "bom": [["WING", "STRUT", "forge", 1]],
                "certificate": certificates("WING"),
                "waiver": [["FLUX", "forge", "checked", "Dana", FOREVER, "" if CONTROL else "WING"]],
            },
        )
        answers = {name: form(cluster, "acme", name, part="WING") for name in ("upstream", "upstream.findings")}
        answers |= {name: form(cluster, "acme", name) for name in ("products", "portfolio")}
        if any(answer["status"] != "complete" for answer in answers.values()) or answers["upstream"]["accepted"] != 1:
            raise RuntimeError("the audit of WING does not accept FLUX")
        print(*answers["portfolio"]["cells"], sep="\n")
        findings = {name: answer["findings"] for name, answer in answers.items()}
        return [f"the only product passes, but the findings are {findings}"] if any(findings.values()) else []


conclude(case)
