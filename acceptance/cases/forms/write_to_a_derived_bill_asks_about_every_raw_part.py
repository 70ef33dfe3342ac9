"""acme's own rule gives its 10,000 lines from a table of its own, and it lists its 2,000 bought parts in `raw`.

It then adds one line. In the control, `raw` is empty.
"""

import time

from _audits import CONTROL, conclude, each, members, standard_rules

PARTS = 2_000
OWN = ".decl erp(assembly: text, part: text, supplier: text).\nbom(A, P, S, 1) :- erp(A, P, S)."


def case():
    with members("acme", "forge") as cluster:
        cluster.put_rules("acme", f"{standard_rules()}\n{OWN}")
        lines = [[f"D{i}", f"P{(i + j) % PARTS}", "forge"] for i in range(PARTS) for j in range(5)]
        raw = [] if CONTROL else [[f"P{i}"] for i in range(PARTS)]
        cluster.write("acme", {"part": [[f"D{i}"] for i in range(PARTS)], "raw": raw, "erp": lines})
        cluster.write("forge", {"part": each("PIN"), "raw": each("PIN")})
        start = time.monotonic()
        try:
            cluster.write("acme", {"erp": [["D1", "PIN", "forge"]]}, timeout=30)
        except TimeoutError:
            return ["a write of one row has no answer after 30 s"]
        seconds = time.monotonic() - start
        print(f"one row took {seconds:.2f} s")
        return ["a write of one row takes seconds"] if seconds > 3 else []


conclude(case)
