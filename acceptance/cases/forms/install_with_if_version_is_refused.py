"""acme has no lots, and changes the supplier in a rule of its own for `bom`. It installs that with the right `if_version`.

In the control, the new rule gives the same line as the old one.
"""

from _audits import CONTROL, conclude, each, members, standard_rules
from cluster import Refused


def rules(supplier):
    return f'{standard_rules()}\nbom(A, "GLUE", "{supplier}", 1) :- product(A).\n'


def case():
    with members("acme", "forge", "smelt") as cluster:
        cluster.put_rules("acme", rules("forge"))
        version = cluster.write("acme", {"part": each("DOOR"), "product": each("DOOR")})
        text = rules("forge" if CONTROL else "smelt") + "% Revised.\n"
        try:
            reply = cluster.call("acme", "PUT", f"/rules?widen=true&if_version={version}", text.encode(), "text/plain")
        except Refused as refusal:
            return [str(refusal)]
        return [] if reply["version"] > version else ["nothing was installed"]


conclude(case)
