"""B1352: a rival that knows no part of acme's reads all its non-member suppliers in one verdict.

In the control the rule takes the same names from a table that no standard rule reads.
"""

from _access import CONTROL, conclude, small, standard_rules

RULES = f"""
.decl vendor(name: text).
.export can_get. .mode can_get(+).
can_get(P) :- {"vendor(S)" if CONTROL else "bom(_, _, S, _)"}, makes@S(P).
"""
NAMES = ["Hidden Mill", "Hidden Forge"]

with small(["acme", "rival"]) as cluster:
    cluster.put_rules("acme", standard_rules() + RULES)
    rows = [[name] for name in NAMES]
    bill = [["JET", f"PIN-{i}", name, 1] for i, name in enumerate(NAMES)]
    cluster.write("acme", add={"vendor": rows, "outside": rows, "bom": bill})
    answer = cluster.query("rival", '?- can_get@acme("anything").')
    conclude("incomplete, with no supplier", answer.missing, answer.missing and "Hidden" not in str(answer.missing))
