"""acme's own rule gives `lot_input` from a table of 50,000 rows. Its bills are stored, and its bought parts are in `raw`.

It then removes 500 of its 15,000 lines. In the control, those rows are stored in `lot_input` itself.
"""

import time

from _audits import CONTROL, conclude, members, standard_rules

PARTS = 5_000
OWN = """
.decl mes(part: text, lot: text, input: text, supplier: text, heat: text).
lot_input(P, L, C, S, H) :- mes(P, L, C, S, H)."""


def case():
    with members("acme", "forge", java_options="-Xmx1g") as cluster:
        cluster.put_rules("acme", standard_rules() + ("" if CONTROL else OWN))
        inputs = [[f"D{i}", f"L{j}", f"P{i}", "forge", "H1"] for i in range(PARTS) for j in range(10)]
        facts = {
            "part": [[f"D{i}"] for i in range(PARTS)],
            "raw": [[f"P{i}"] for i in range(PARTS)],
            "bom": [[f"D{i}", f"P{(i + j) % PARTS}", "forge", 1] for i in range(PARTS) for j in range(3)],
            "lot_input" if CONTROL else "mes": inputs,
        }
        cluster.write("acme", facts)
        start = time.monotonic()
        cluster.write("acme", remove={"bom": [[f"D{i}", f"P{i}", "forge", 1] for i in range(500)]})
        seconds = time.monotonic() - start
        print(f"500 lines took {seconds:.2f} s")
        return ["the write takes seconds"] if seconds > 3 else []


conclude(case)
