"""B3030: lots that are loaded while the primary is back on the last release are missed by every later recall.

Release 0.4.0 keeps no entries in the store's index of spellings, so this one must make them when it opens.

A supplier upgrades as the changelog says, takes its primary back for one night, and upgrades it again.
That night's file adds a reworked input to a lot, whose number it spells in small letters. The input has a notice.
With --control the primary is restarted, but stays on this release.
"""

from _ops import TRIGGER, Site, main, need
from releases import RELEASE_0_4_0, launcher_of
from world import NEW

INPUTS = "part,lot,input,maker,input_lot\n"


def case():
    with Site(peers=("acme", "forge"), launcher=launcher_of(RELEASE_0_4_0)) as w:
        w.up()
        w.load(
            "forge", part="id\nPIN\nBAR\n", raw="part\nBAR\n", bom="assembly,part,supplier,quantity\nPIN,BAR,forge,1\n"
        )
        w.load("acme", part="id\nDOOR\n", bom="assembly,part,supplier,quantity\nDOOR,PIN,forge,2\n")
        w.restart("n0")
        w.restart("n1")
        w.launcher = NEW
        for peer in w.peers:
            w.at(peer, "rules", "upgrade")
        w.load(
            "acme",
            lot_input=INPUTS + "DOOR,SN-1,PIN,forge,L-7A\nDOOR,SN-2,PIN,forge,l-8b\n",
            shipment="part,lot,customer,day\nDOOR,SN-1,Skyways,2026-12-01\nDOOR,SN-2,Skyways,2026-12-02\n",
        )
        w.load("forge", lot_input=INPUTS + "PIN,L-7A,BAR,forge,H-1\n")

        primary = w.peers["forge"]["primary"]
        w.restart(primary, launcher_of(RELEASE_0_4_0) if TRIGGER else NEW)
        night = INPUTS + "PIN,L-7A,BAR,forge,H-1\nPIN,L-7a,BAR,forge,H-2\nPIN,l-8b,BAR,forge,H-2\n"
        w.at("forge", "sync", *w.files(lot_input=night))
        w.restart(primary, NEW)
        w.at("forge", "sync", *w.files(lot_input=night))  # The next night, under this release.
        w.load("forge", notice="id,part,maker,lot,kind,day\nN-1,BAR,forge,H-2,cracks,2026-12-20\n")
        for peer in w.peers:
            need(w.at(peer, "status", must=False).returncode == 0, f"all is not well with {peer}")

        one = w.at("acme", "recalls", "DOOR", "SN-1", must=False)
        print(f"$ peerlog recalls DOOR SN-1   (exit {one.returncode})\n{one.stdout}{one.stderr}")
        rows, verdict = w.form("acme", "recalls")
        need(verdict["status"] == "complete", verdict)
        got = sorted((row["Lot"], row["Status"]) for row in rows)
        if got != [("SN-1", "affected"), ("SN-2", "affected")]:
            return f"both doors contain the lot H-2, but the complete recall has {got}, and that of SN-1 exits with {one.returncode}"


main(case)
