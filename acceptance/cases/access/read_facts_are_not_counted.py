"""B1156: `facts_read` is 0 for a query that fetches 50 lines of a bill. The control asks for their quantities too."""

from _access import CONTROL, conclude, small, standard_rules

with small(["acme"]) as cluster:
    cluster.put_rules("acme", standard_rules())
    cluster.write("acme", add={"bom": [["JET", f"P-{i}", "acme", 1] for i in range(50)]})
    answer = cluster.query("acme", f'?- bom("JET", P, _, {"Q" if CONTROL else "_"}).', token="owner")
    conclude("50 facts read", answer.stats, answer.stats["facts_read"] == 50)
