"""Smelt keeps its bills from Acme. Acme's products that do not use Smelt must keep their results (P230, P242).

They lose them if their own supplier exports its bills only to its customers, and again if Acme takes certificates from a certifier that is up.
With --control, there is neither.
"""

from _forms import CONTROL, form, member, run, standard_rules
from cluster import running

CERTIFIER = '\ncertificate(P, "AS9100", Until, 2020-01-01) :- granted@certifier(self, P, Until).\n'
WANTED = {"DOOR": ("pass", 0, ""), "STEP": ("fail", 1, ""), "HATCH": ("unknown", 0, "smelt")}


def case():
    standard = standard_rules() + "\n.decl own(n: int).\n"

    def bills_only_to(readers):
        narrow = standard.replace(
            ".export source, component, status,", f".export source, component to {readers}.\n.export status,"
        )
        assert narrow != standard
        return narrow

    with running(["acme", "certifier", "rivet", "forge", "smelt"], 6, "-Xmx192m") as cluster:
        cluster.put_rules("certifier", ".decl granted(maker: text, part: text, until: date). .export granted.")
        member(
            cluster,
            "acme",
            standard,
            [("DOOR", "HINGE", "forge"), ("STEP", "PIN", "forge"), ("HATCH", "INGOT", "smelt")],
            product=[["DOOR"], ["STEP"], ["HATCH"]],
        )
        member(cluster, "forge", standard, [("HINGE", "RIVET", "rivet")], raw=["PIN"], uncertified=["PIN"])
        member(cluster, "rivet", standard, raw=["RIVET"])
        member(cluster, "smelt", bills_only_to("self"), [("INGOT", "ORE", "smelt")], raw=["ORE"])
        wrong = []
        for name, acme, rivet in [
            ("Rivet's bills are for its customers", standard, bills_only_to("self, acme, forge")),
            ("Acme has a certifier", standard + CERTIFIER, standard),
        ]:
            cluster.put_rules("acme", standard if CONTROL else acme)
            cluster.put_rules("rivet", standard if CONTROL else rivet)
            alone = [form(cluster, "acme", "upstream", part=product)[1] for product in ("DOOR", "STEP")]
            assert [(each["status"], each["findings"]) for each in alone] == [("complete", 0), ("complete", 1)], alone
            for _ in range(3):
                rows, verdict = form(cluster, "acme", "products")
                assert {each["peer"] for each in verdict["missing"]} == {"smelt"}, verdict
                got = {row["Product"]: (row["Result"], row["Findings"], row["WaitingFor"]) for row in rows}
                wrong += [
                    f"{name}: {product} is {got.get(product)}, and should be {result}"
                    for product, result in WANTED.items()
                    if got.get(product) != result
                ]
        return wrong


run(case)
