"""Two buyers have the spare PUMP from Alder and from the member hydro, and a waiver. Their `outside` asks a registry.

At acme it gives hydro, so the spare must fail. At bravo it does not, so the spare must be accepted.
In the control, each has the registry's facts in its own rules.
"""

from _audits import CONTROL, FOREVER, certificates, conclude, each, form, members, standard_rules

LISTS = 'unasked("Alder"). unasked("hydro"). joined("hydro").\n'
BUYERS = [
    ("acme", "outside(S) :- unasked@registry(S).", 1),
    ("bravo", "outside(S) :- bom(_, _, S, _), S != self, not joined@registry(S).", 0),
]


def case():
    with members("acme", "bravo", "hydro", "registry") as cluster:
        rules, wrong = standard_rules(), []
        cluster.put_rules("registry", rules + LISTS + ".export unasked, joined.")
        cluster.write("hydro", {"part": each("PUMP"), "raw": each("PUMP"), "certificate": certificates("PUMP")})
        for buyer, rule, findings in BUYERS:
            facts = {
                "part": each("WING"),
                "certificate": certificates("WING"),
                "product": each("PUMP"),
                "raw": each("PUMP"),
                "outside": each("Alder"),
                "bom": [["WING", "PUMP", "Alder", 1], ["WING", "PUMP", "hydro", 1]],
                "waiver": [["PUMP", buyer, "bought in", "Dana", FOREVER]],
            }
            cluster.write(buyer, facts)
            own = LISTS + rule.replace("@registry", "") if CONTROL else rule
            cluster.call(buyer, "PUT", "/rules?widen=true&skip_check=outside", (rules + own).encode(), "text/plain")
            answer = form(cluster, buyer, "upstream", part="PUMP")
            if (answer["status"], answer["findings"]) != ("complete", findings):
                wrong.append(f"{buyer} has {answer['findings']} findings, not {findings}: {answer['cells']}")
        return wrong


conclude(case)
