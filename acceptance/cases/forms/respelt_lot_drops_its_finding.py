"""A notice's lot, or a restricted value, is written in another way, and its finding goes without --allow-withdrawals (P253, P244, P246).

The check takes the two spellings for one, and the forms do not. With --control, only the case of the letters changes.
"""

from _forms import CONTROL, form, member, run, standard_rules
from cluster import Refused, running

DAY = "2027-01-04"
SPELLINGS = {"spaces": "HT  4711", "pasted": "HT\u00a04711", "wide": "\uff28\uff34 \uff14\uff17\uff11\uff11"}


def findings(cluster, peer, name, **parameters):
    verdict = form(cluster, peer, name, **parameters)[1]
    assert verdict["status"] == "complete", verdict
    return verdict["findings"]


def replace(cluster, peer, table, old, new):
    try:
        cluster.write(peer, {table: [new]}, {table: [old]})
    except Refused as refusal:
        assert not CONTROL, refusal


def case():
    standard, wrong = standard_rules(), []
    with running(list(SPELLINGS), 2, "-Xmx192m") as cluster:
        for peer, spelling in SPELLINGS.items():
            other = "ht 4711" if CONTROL else spelling
            notice = ["N-1", "PIN", peer, "HT 4711", "crack", DAY]
            member(
                cluster,
                peer,
                standard,
                [("DOOR", "PIN", peer)],
                raw=["PIN"],
                product=[["DOOR"]],
                lot_input=[["DOOR", "SN-1", "PIN", peer, "HT 4711"]],
                shipment=[["DOOR", "SN-1", "airline", DAY]],
                notice=[notice],
                declaration=[
                    ["DOOR", peer, "coating", "none", "2099-12-31", "D-1"],
                    ["PIN", peer, "coating", "HT 4711", "2099-12-31", "D-2"],
                ],
                restricted=[["coating", "HT 4711", "banned"]],
            )
            assert findings(cluster, peer, "recalls") == findings(cluster, peer, "screen", topic="coating") == 1
            replace(cluster, peer, "notice", notice, [*notice[:3], other, *notice[4:]])
            replace(cluster, peer, "restricted", ["coating", "HT 4711", "banned"], ["coating", other, "banned"])
            if not findings(cluster, peer, "recalls"):
                wrong.append(f"the recall passes once the notice has {other!a}")
            if not findings(cluster, peer, "screen", topic="coating"):
                wrong.append(f"the screen passes once the list has {other!a}")
    return wrong


run(case)
