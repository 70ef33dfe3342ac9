"""A notice under the buyer's own name for a member's part is taken if that part was ever shipped, and misses the products that hold it (P245).

With --control, the notice names the member.
"""

from _forms import CONTROL, form, member, run, standard_rules
from cluster import Refused, running

DAY = "2027-01-04"


def case():
    with running(["acme", "forge"], 2, "-Xmx192m") as cluster:
        standard = standard_rules()
        member(cluster, "forge", standard, raw=["BOLT"])
        member(
            cluster,
            "acme",
            standard,
            [("DOOR", "BOLT", "forge")],
            product=[["DOOR"]],
            lot_input=[["DOOR", "SN-1", "BOLT", "forge", "L-1"]],
            shipment=[["DOOR", "SN-1", "airline", DAY]],
        )
        notice = {"notice": [["N-1", "BOLT", "forge" if CONTROL else "acme", "L-1", "crack", DAY]]}
        cluster.write("acme", {"shipment": [["BOLT", "L-2", "airline", DAY]]})
        try:
            cluster.write("acme", notice)
        except Refused as refusal:
            assert not CONTROL, refusal
            return []
        verdict = form(cluster, "acme", "recalls", part="DOOR", lot="SN-1")[1]
        assert verdict["status"] == "complete", verdict
        return (
            []
            if verdict["findings"]
            else ["the notice for lot L-1 of BOLT was taken, and SN-1, which holds it, passes"]
        )


run(case)
