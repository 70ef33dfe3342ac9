"""A lost bill hides a recalled, restricted ore. The digest lists nothing as out of sight, and says "In all".

In the control the ore's finding is an audit's, which the digest does list.
"""

from _recalled_ore import CLEAN_BOLT, PIN, recalled_ore
from _trace import CONTROL, FOREVER, conclude


def case():
    with recalled_ore([PIN, CLEAN_BOLT]) as all_:
        if CONTROL:
            all_.load("smelt", certificate=[f"ZINC,AS9100,{FOREVER}"])
            all_.sync("smelt", "--allow-removals", site_certificate=[])
        all_.monitor("acme")
        all_.sync("rivet-co", "--allow-removals", bom=[CLEAN_BOLT])
        digest = all_.monitor("acme")
        if not any(each["part"] == "ORE" and each["behind_part"] == "PIN" for each in digest["out_of_sight"]):
            return (
                f"the digest counts {digest['findings']} findings, two of them behind PIN, and `out_of_sight` is empty"
            )


conclude(case)
