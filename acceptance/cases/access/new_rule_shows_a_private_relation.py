"""B1620: a new rule of an exported relation shows a private one, with no `?widen=true`.

In the control the rule reads nothing private, and must be taken.
"""

from _access import CONTROL, conclude, small, standard_rules
from cluster import Refused

RULE = 'status(P, odd) :- starts_with(P, "P").' if CONTROL else "status(P, A) :- bom(A, P, _, _)."

with small(["acme", "rival"]) as cluster:
    cluster.put_rules("acme", standard_rules())
    cluster.write("acme", add={"part": [["HIDDEN-JET"]], "bom": [["HIDDEN-JET", "PIN", "rival", 1]]})
    try:
        cluster.call("acme", "PUT", "/rules", (standard_rules() + RULE).encode(), "text/plain")
    except Refused as refusal:
        if CONTROL or "widen" not in str(refusal):
            raise
    rows = cluster.query("rival", '?- status@acme("PIN", S).').rows
    conclude("no assembly", rows, "HIDDEN" not in str(rows))
