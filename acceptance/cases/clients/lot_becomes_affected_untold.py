"""B3602: a notice for one heat is widened to all of them. A shipped lot goes from possibly affected to affected, and the digest says "no change".

With --control no other lot was affected already.
"""

from _recalled_ore import of_ore, recalled_ore
from _trace import CONTROL, PAST, conclude


def status_of_hatch(all_):
    return [row["Status"] for row in all_.ask("acme", "recalls")[1] if row["Lot"] == "SN-2"]


def case():
    with recalled_ore() as all_:
        all_.sync("smelt", "--allow-withdrawals", notice=[f"N-1,ORE,smelt,H1,sulphur,{PAST}"])
        all_.load("acme", shipment=[f"HATCH,SN-2,Southern Air,{PAST}"])
        if not CONTROL:
            all_.load("rivet-co", lot_input=["PIN,P1,ORE,smelt,H1"])
            all_.load("acme", lot_input=["DOOR,SN-1,PIN,rivet-co,P1"])
        all_.monitor("acme")
        before = status_of_hatch(all_)
        all_.load("smelt", notice=[f"N-1,ORE,smelt,*,sulphur,{PAST}"])
        if before != ["possibly affected"] or "affected" not in status_of_hatch(all_):
            raise RuntimeError("the hatch's status did not change")
        if not of_ore(digest := all_.monitor("acme")):
            return f'the hatch SN-2 is now affected, and the digest is "{digest["subject"]}"'


conclude(case)
