"""B1151: a verdict quotes a private name that a rule passes to an exported one, and withholds a name from a public bill.

The control has neither of acme's own rules that do so.
"""

from _access import CONTROL, conclude, small, standard_rules

OWN = ".decl contract(part: text, supplier: text). .export vetted, check. .mode check(+, +). check(S, P) :- certified@S(P)."
TRIGGER = "vetted(P) :- contract(P, S), check(S, P). second(P, X) :- contract(P, S), source@S(P, X, _)."

with small(["acme", "rival"]) as cluster:
    cluster.put_rules(
        "acme", standard_rules() + OWN + ("vetted(P) :- contract(P, S), certified@S(P)." if CONTROL else TRIGGER)
    )
    cluster.write("acme", add={"contract": [["PIN", "Hidden Mill"]], "bom": [["JET", "PIN", "typo", 1]]})
    named = [
        {each["peer"] for each in cluster.query("rival", text).missing}
        for text in ("?- vetted@acme(P).", '?- source@acme("JET", P, M).')
    ]
    conclude("acme, and then typo", named, named == [{"acme"}, {"typo"}])
