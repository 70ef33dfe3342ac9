"""A node of 0.4.0 takes the mark that an upgraded supplier gives for its own `source` rule for the part "0 from 0".

`where-used` then says that a product may contain a part that it does not. With --control, the asker is upgraded too.
"""

from _ops import TRIGGER, Site, main, need
from releases import RELEASE_0_4_0, launcher_of
from world import NEW

OWN_RULES = "\n.decl consumable(assembly: text, part: text).\nsource(A, P, self) :- consumable(A, P).\n"


def case():
    with Site(peers=("acme", "forge"), nodes=3, launcher=launcher_of(RELEASE_0_4_0)) as w:
        w.up()
        standard = w.cli("rules", "standard").stdout
        w.rules("n0", standard, "acme")
        w.rules("n1", standard + OWN_RULES, "forge")
        parts = [["HINGE"], ["GREASE"], ["RIVET"]]
        forges = {"part": parts, "raw": parts, "consumable": [["HINGE", "GREASE"]]}
        acmes = {"part": [["WING"]], "bom": [["WING", "HINGE", "forge", 1]]}
        for node, peer, facts in (("n1", "forge", forges), ("n0", "acme", acmes)):
            need(w.http(node, peer, "POST", "/facts", {"add": facts})[0] == 200, "no write")

        def holders():
            return [w.form("acme", "where-used", "n0", part=part, maker="forge")[0] for part in ("RIVET", "GREASE")]

        before = holders()
        for node in ("n1", "n2") if TRIGGER else ("n1", "n2", "n0"):
            w.restart(node, NEW)
        after = holders()
        return None if after == before else f"before the supplier's upgrade: {before}\nafter it: {after}"


main(case)
