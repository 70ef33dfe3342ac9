"""forge keeps its bills from acme. `products` then also gives no result for a product that has nothing of forge's.

Nothing is down. The trigger is that mill, which makes TAIL's part, has narrowed its exports too, to a list that has acme.
"""

from _audits import CONTROL, certificates, conclude, each, form, members, standard_rules


def narrowed(readers):
    return standard_rules().replace(
        ".export source, component, status,", f".export source, component to {readers}.\n.export status,"
    )


def case():
    with members("acme", "forge", "mill") as cluster:
        cluster.put_rules("forge", narrowed("self"))
        if not CONTROL:
            cluster.put_rules("mill", narrowed("self, acme"))
        for maker, part in (("forge", "STRUT"), ("mill", "BAR")):
            cluster.write(
                maker,
                {
                    "part": each(part, "ORE"),
                    "raw": each("ORE"),
                    "bom": [[part, "ORE", maker, 1]],
                    "certificate": certificates(part, "ORE"),
                },
            )
        cluster.write(
            "acme",
            {
                "part": each("WING", "TAIL"),
                "certificate": certificates("WING", "TAIL"),
                "bom": [["WING", "STRUT", "forge", 1], ["TAIL", "BAR", "mill", 1]],
            },
        )
        own = form(cluster, "acme", "upstream", part="TAIL")
        if own["status"] != "complete" or own["findings"]:
            raise RuntimeError(f"TAIL's own audit does not pass: {own['missing']}")
        rows = [
            next(row for row in form(cluster, "acme", "products")["rows"] if row["Product"] == "TAIL") for _ in range(5)
        ]
        wrong = [row for row in rows if (row["Result"], row["WaitingFor"]) != ("pass", "")]
        return (
            [f"TAIL's own audit is complete and passes, but in {len(wrong)} of 5 answers its row is {wrong[0]}"]
            if wrong
            else []
        )


conclude(case)
