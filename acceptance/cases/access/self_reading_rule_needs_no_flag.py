"""B1980: a changed guard shows rows that a mode protects, with no `?widen=true`, if the rule reads its own relation.

`price` answers only a caller who names the part, and offers the prices of the parts in `sale` under the name `sale`.
In the control, the install leaves the rules as they were.
"""

from _access import CONTROL, conclude, send, small

RULES = """.decl price(p: text, x: int). .export price. .mode price(+, ?).
.export on_sale. price(sale, X) :- on_sale(P), price(P, X). """

with small(["rival", "maker"]) as cluster:
    cluster.put_rules("maker", RULES + "on_sale(pin).")
    cluster.write("maker", add={"price": [["pin", 1], ["secret", 999]]})
    rules = RULES + ("on_sale(pin)." if CONTROL else "on_sale(secret).")
    status, reply = send(cluster, "maker", "PUT", "/rules", rules.encode(), headers={"Content-Type": "text/plain"})
    if status != 200 and (CONTROL or "widen" not in str(reply)):
        raise RuntimeError(reply)
    rows = cluster.query("rival", "?- price@maker(sale, X).").rows
    if not rows:
        raise RuntimeError("the rival reads no price at all")
    conclude("the rival reads only the pin's price", rows, "999" not in str(rows))
