"""B1961: installs with no `?widen=true` show a private price, by a change to a guard that B1888 does not count as one.

In the control, each install leaves the rules as they were.
"""

from _access import CONTROL, conclude, send, small

PRICE = ".decl price(p: text, x: int). .export shown. "
WALK = PRICE + "shown(P, X) :- shown(P, _), price(P, X). "
# What stays, what goes, and what comes.
CHANGES = {
    "recursive": (WALK + "shown(pin, 0). ", "", "shown(P, 0) :- wish@rival(P)."),
    "seed": (WALK, "shown(pin, 0).", "shown(jet, 0)."),
    "twice": (PRICE + "shown(P, X) :- price(P, X), price(P, 0). ", "", "price(P, 0) :- wish@rival(P)."),
    "declared": (PRICE + ".decl cap(x: int). shown(P, X) :- price(P, X), cap(C), X < C. ", "cap(5).", "cap(5000)."),
}

with small(["rival", *CHANGES]) as cluster:
    cluster.put_rules("rival", ".export wish. wish(jet).")
    leaks = []
    for peer, (stays, goes, comes) in CHANGES.items():
        cluster.put_rules(peer, stays + goes)
        cluster.write(peer, add={"price": [["pin", 1], ["jet", 999]]})
        rules = stays + (goes if CONTROL else comes)
        status, reply = send(cluster, peer, "PUT", "/rules", rules.encode(), headers={"Content-Type": "text/plain"})
        if status != 200 and (CONTROL or "widen" not in str(reply)):
            raise RuntimeError(reply)
        if "999" in str(cluster.query("rival", f"?- shown@{peer}(P, X).").rows):
            leaks.append(peer)
    conclude("no peer shows the price", leaks, not leaks)
