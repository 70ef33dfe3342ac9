"""With one certifier down, `products` says `unknown`, waiting for it, of products that never need it.

Only WING needs sky. TAIL comes from mill alone, which has the standard rules. The trigger is that mill's part in TAIL has
3,000 lines. So does a maker's own rule for `source`, or a second certifier that exports only to some.
"""

from _audits import CONTROL, certificates, conclude, each
from _certifier import at_acme, consortium, row_of, stop_sky


def case():
    with consortium() as cluster:
        wires = [f"WIRE-{number:05}" for number in range(30 if CONTROL else 3000)]
        cluster.write(
            "mill",
            {
                "part": each("HARNESS", *wires),
                "raw": each(*wires),
                "certificate": certificates("HARNESS", *wires),
                "bom": [["HARNESS", wire, "mill", 1] for wire in wires],
            },
        )
        cluster.write(
            "acme",
            {
                "part": each("TAIL"),
                "product": each("TAIL"),
                "certificate": certificates("TAIL"),
                "bom": [["TAIL", "HARNESS", "mill", 1]],
            },
        )
        stop_sky(cluster)
        own = at_acme(cluster, "upstream", part="TAIL")
        if own["status"] != "complete" or own["findings"]:
            raise RuntimeError(f"TAIL's own audit does not pass: {own['missing']}")
        row = row_of(at_acme(cluster, "products"), "TAIL")
        print(row)
        return (
            []
            if (row["Result"], row["WaitingFor"]) == ("pass", "")
            else [f"TAIL's own audit is complete and passes, but its row is {row}"]
        )


conclude(case)
