"""B1150: a proof shows a rival the assembly that a part goes into, and the supplier of a private contract.

In the control the same values come only from tables that no standard rule reads.
"""

from _access import CONTROL, conclude, must, small, standard_rules

RULES = f"""
.decl contract(part: text, supplier: text). .decl fitted(assembly: text, part: text).
.export approved, sourced, flies.
approved("Hidden Mill").
sourced(P) :- contract(P, S), {"" if CONTROL else "outside(S),"} approved(S).
flies(P) :- {"fitted(A, P)" if CONTROL else "bom(A, P, _, _)"}, certified(A).
"""

with small(["acme", "rival"]) as cluster:
    cluster.put_rules("acme", standard_rules() + RULES)
    facts = {
        "contract": [["PIN", "Hidden Mill"]],
        "outside": [["Hidden Mill"]],
        "fitted": [["Hidden Jet", "PIN"]],
        "bom": [["Hidden Jet", "PIN", "acme", 1]],
        "part": [["Hidden Jet"]],
        "certificate": [["Hidden Jet", "AS9100", "2999-01-01"]],
    }
    cluster.write("acme", add=facts)
    proofs = [
        str(must(cluster, "rival", "POST", "/why", {"query": f"?- {name}@acme(P).", "row": ["PIN"]}, token="auditor"))
        for name in ("sourced", "flies")
    ]
    conclude("neither name", proofs, "Hidden" not in str(proofs))
