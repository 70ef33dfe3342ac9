"""B1351: a proof shows a private value, if the rule reads it by the peer's own name, or by a variable that holds it.

In the control the rules say `self`.
"""

from _access import CONTROL, conclude, must, small

RULES = f"""
.decl contract(part: text, supplier: text).
.export approved, named, grouped.
approved("Hidden Mill"). plant(acme).
named(P) :- contract@{"self" if CONTROL else "acme"}(P, S), approved(S).
grouped(P) :- plant(Plant), Plant != "", contract@{"self" if CONTROL else "Plant"}(P, S), approved(S).
"""

with small(["acme", "rival"]) as cluster:
    cluster.put_rules("acme", RULES)
    cluster.write("acme", add={"contract": [["PIN", "Hidden Mill"]]})
    proofs = [
        must(cluster, "rival", "POST", "/why", {"query": f"?- {name}@acme(P).", "row": ["PIN"]}, token="auditor")
        for name in ("named", "grouped")
    ]
    conclude("no supplier", proofs, "Hidden" not in str(proofs))
