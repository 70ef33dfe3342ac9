"""B3603: the lot that surely has a recalled heat goes out of sight, and the digest lowers the finding to "possibly affected".

One night's export of the supplier in between lacks the pin's bill and inputs. With --control it has them.
"""

from _recalled_ore import BOLT, recalled_ore
from _trace import CONTROL, PAST, conclude


def recalls(digest):
    return [each for each in digest["changes"] if each["reasons"] == ["recall"]]


def case():
    with recalled_ore() as all_:
        all_.sync("smelt", "--allow-withdrawals", notice=[f"N-1,ORE,smelt,H1,sulphur,{PAST}"])
        all_.load("rivet-co", lot_input=["PIN,P1,ORE,smelt,H1"])
        all_.load("acme", lot_input=["DOOR,SN-1,PIN,rivet-co,P1"])
        if [each["status"] for each in recalls(all_.monitor("acme"))] != ["affected"]:
            raise RuntimeError("the first digest does not tell of the ore")
        if not CONTROL:
            all_.sync("rivet-co", "--allow-removals", "--allow-withdrawals", bom=[BOLT], lot_input=[])
        for each in recalls(all_.monitor("acme")):
            if each["status"] != "affected":
                return f"SN-1 is only out of sight, and the digest says {each['status']} of {each['products']}"


conclude(case)
