"""B1153: a supplier's wrongly numbered bill gets its customer denied at the maker for a day.

The customer asks which sources are not certified. In the control it asks for all of them, which is a walk.
"""

from _access import CONTROL, conclude, small, standard_rules

with small(["acme", "mid", "bolts"]) as cluster:
    for peer in cluster.peers:
        cluster.put_rules(peer, standard_rules())
    cluster.write("acme", add={"bom": [["JET", "WING", "mid", 1]]})
    cluster.write("mid", add={"bom": [["WING", f"W-{i}", "bolts", 1] for i in range(12_000)]})
    cluster.write("bolts", add={"bom": [["KIT", "F-1", "bolts", 1]]})
    answer = cluster.query("acme", f'?- source("JET", P, M), status@M(P, S){"" if CONTROL else ", S != certified"}.')
    conclude("complete", (answer.status, answer.missing), answer.status == "complete")
