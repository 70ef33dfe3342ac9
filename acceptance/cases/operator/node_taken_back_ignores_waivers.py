"""B3031: after `rules upgrade`, a node that is taken back to 0.3.0 silently ignores every waiver.

The replica goes back. The two copies then give different complete audits of one version, and the status is well.
With --control the rules are not upgraded.
"""

from _ops import TRIGGER, Site, last_release, main, need
from world import NEW


def result_at(w, node):
    rows, verdict = w.form("x", "upstream", node, part="DOOR")
    return verdict["status"], verdict["versions"], verdict["findings"], {row["Part"]: row["Result"] for row in rows}


def case():
    with Site(launcher=last_release()) as w:
        w.up()
        w.load(
            "x",
            part="id\nDOOR\nPIN\n",
            raw="part\nPIN\n",
            bom="assembly,part,supplier,quantity\nDOOR,PIN,x,2\n",
            certificate="part,standard,expires\nDOOR,AS9100,2099-01-01\nPIN,AS9100,2024-01-01\n",
            waiver="part,maker,reason,by,until\nPIN,x,old stock,quality,2098-12-31\n",
        )
        need(result_at(w, "n1")[2] == 0, "the waiver does not count under 0.3.0")
        w.restart("n0")
        w.restart("n1")
        w.launcher = NEW
        if TRIGGER:
            w.at("x", "rules", "upgrade")
        w.restart("n1", last_release())
        stays, back = result_at(w, "n0"), result_at(w, "n1")
        status = w.at("x", "status", must=False)
        print(f"this release: {stays}\n0.3.0:        {back}\n{status.stdout}")
        if back[0] == "complete" and back != stays:
            return f"the node that went back calls a waived part a finding, and `peerlog status` exits with {status.returncode}"


main(case)
