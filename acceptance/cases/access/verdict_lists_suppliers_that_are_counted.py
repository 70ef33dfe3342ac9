"""B1488: a verdict lists all non-member suppliers, if a rule calls them in an aggregate, or through its own plant.

In the control the rule has no aggregate, and says `self`.
"""

from _access import CONTROL, conclude, small, standard_rules

CALLS = "bom(_, _, S, _), makes@S(P)"
RULES = f"""
.export sources, can_get, asks.
.mode sources(+, ?). .mode can_get(+). .mode asks(+, +).
sources(P, N) :- {f"{CALLS}, N = 1" if CONTROL else f"N = count {{ S : {CALLS} }}"}.
plant(acme).
asks(S, P) :- makes@S(P).
can_get(P) :- bom(_, _, S, _), plant(Plant), Plant != "", asks@{"self" if CONTROL else "Plant"}(S, P).
"""

with small(["acme", "rival"]) as cluster:
    cluster.put_rules("acme", standard_rules() + RULES)
    cluster.write(
        "acme", add={"part": [["DOOR"]], "bom": [["DOOR", "PIN", "Hidden Mill", 1]], "outside": [["Hidden Mill"]]}
    )
    missing = [
        cluster.query("rival", text).missing for text in ('?- sources@acme("any", N).', '?- can_get@acme("any").')
    ]
    conclude("no supplier", missing, "Hidden" not in str(missing))
