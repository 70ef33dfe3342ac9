"""A line that a member's own rule gives leaves the bill, and that clears the lots that were shipped with it (P244).

With --control, the line is a stored row of `bom`.
"""

from _forms import CONTROL, form, member, run, standard_rules
from cluster import running

DAY = "2027-01-04"
TABLE = "\n.decl fitted(assembly: text, part: text, maker: text).\n"
RULES = {"by-bom": "bom(A, P, M, 1) :- fitted(A, P, M).\n", "by-source": "source(A, P, M) :- fitted(A, P, M).\n"}


def findings(cluster, peer):
    verdict = form(cluster, peer, "recalls")[1]
    assert verdict["status"] == "complete", verdict
    return verdict["findings"]


def case():
    standard, wrong = standard_rules(), []
    with running(list(RULES), 2, "-Xmx192m") as cluster:
        for peer, rule in RULES.items():
            member(
                cluster,
                peer,
                standard + TABLE + rule,
                [("DOOR", "SKIN", peer)],
                raw=["PIN", "SKIN"],
                product=[["DOOR"]],
            )
            line = {"bom": [["DOOR", "PIN", peer, 1]]} if CONTROL else {"fitted": [["DOOR", "PIN", peer]]}
            lots = {"shipment": [["DOOR", "SN-1", "airline", DAY]], "notice": [["N-1", "PIN", peer, "*", "crack", DAY]]}
            cluster.write(peer, line | lots)
            assert findings(cluster, peer) == 1
            cluster.write(peer, remove=line)
            if not findings(cluster, peer):
                wrong.append(f"SN-1 passes once its line has left, under {rule.strip()}")
    return wrong


run(case)
