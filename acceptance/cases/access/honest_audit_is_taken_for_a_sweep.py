"""B1152: an audit of a true bill is denied for a day, if the maker's own rules certify its parts from its own table.

In the control the maker also lists them in `part`.
"""

from _access import CONTROL, conclude, small, standard_rules

PARTS = [[f"F-{i}"] for i in range(12_000)]

with small(["acme", "bolts"]) as cluster:
    cluster.put_rules("acme", standard_rules())
    cluster.put_rules("bolts", standard_rules() + ".decl stock(part: text). certified(P) :- stock(P).")
    cluster.write("acme", add={"bom": [["JET", part, "bolts", 1] for [part] in PARTS]})
    cluster.write("bolts", add={"stock": PARTS, "bom": [["KIT", "F-1", "bolts", 1]], "part": PARTS if CONTROL else []})
    answer = cluster.query("acme", '?- source("JET", P, M), status@M(P, S), S != certified.')
    conclude("complete", (answer.status, answer.missing), answer.status == "complete")
