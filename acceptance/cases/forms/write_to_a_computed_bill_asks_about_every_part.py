"""acme's own rule gives 7,500 lines of 1,500 assemblies from a table of its own, and puts their numbers in capitals.

It then adds one line. In the control, the rule takes the number as it is.
"""

import time

from _audits import CONTROL, conclude, each, members, standard_rules

PARTS = 1_500
RULE = "bom(A, P, S, 1) :- " + ("erp(A, P, S)." if CONTROL else "erp(X, P, S), A = upper(X).")
STEM = "D" if CONTROL else "d"


def case():
    with members("acme", "forge") as cluster:
        cluster.put_rules("acme", f"{standard_rules()}\n.decl erp(assembly: text, part: text, supplier: text).\n{RULE}")
        lines = [[f"{STEM}{i}", f"P{(i + j) % 500}", "forge"] for i in range(PARTS) for j in range(5)]
        cluster.write("acme", {"part": [[f"D{i}"] for i in range(PARTS)], "erp": lines})
        cluster.write("forge", {"part": each("PIN"), "raw": each("PIN")})
        start = time.monotonic()
        try:
            cluster.write("acme", {"erp": [[f"{STEM}1", "PIN", "forge"]]}, timeout=30)
        except TimeoutError:
            return ["a write of one row has no answer after 30 s"]
        seconds = time.monotonic() - start
        print(f"one row took {seconds:.2f} s")
        return ["a write of one row takes seconds"] if seconds > 3 else []


conclude(case)
