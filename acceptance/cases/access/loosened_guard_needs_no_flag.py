"""B1888: installs with no `?widen=true` show a private price, by a change to what guards it, or by way of `bom_unit`.

In the control, each install leaves the rules as they were.
"""

from _access import CONTROL, conclude, send, small, standard_rules

PRICE = ".decl price(p: text, x: int). "
UNLESS = PRICE + ".export shown. shown(P, X) :- price(P, X), not hidden(P). "
IF = PRICE + ".export shown. shown(P, X) :- price(P, X), allowed(P). "
BELOW = PRICE + ".export shown. shown(P, X) :- price(P, X), cap(C), X < C. "
SHOWN = "?- shown@{}(P, X)."
# What stays, what goes, what comes, and the rival's query.
CHANGES = {
    "stored": (UNLESS + ".decl hidden(p: text). ", "hidden(P) :- price(P, X), X > 5.", "", SHOWN),
    "remote": (IF + ".decl allowed(p: text). ", "", "allowed(P) :- wish@rival(P).", SHOWN),
    "exported": (IF + ".export allowed. .mode allowed(+). ", "allowed(pin).", "allowed(_P).", SHOWN),
    "constant": (BELOW, "cap(5).", "cap(5000).", SHOWN),
    "units": (
        standard_rules() + PRICE + "bom(jet, pin, rival, 1). ",
        "",
        "bom_unit(A, P, S, U) :- bom(A, P, S, _), price(A, X), U = text(X).",
        "?- form__unit@{}(jet, P, S, U).",
    ),
}

with small(["rival", *CHANGES]) as cluster:
    cluster.put_rules("rival", ".export wish. wish(jet).")
    leaks = []
    for peer, (stays, goes, comes, query) in CHANGES.items():
        cluster.put_rules(peer, stays + goes)
        cluster.write(peer, add={"price": [["pin", 1], ["jet", 999]]})
        rules = stays + (goes if CONTROL else comes)
        status, reply = send(cluster, peer, "PUT", "/rules", rules.encode(), headers={"Content-Type": "text/plain"})
        if status != 200 and (CONTROL or "widen" not in str(reply)):
            raise RuntimeError(reply)
        if "999" in str(cluster.query("rival", query.format(peer)).rows):
            leaks.append(peer)
    conclude("no peer shows the price", leaks, not leaks)
