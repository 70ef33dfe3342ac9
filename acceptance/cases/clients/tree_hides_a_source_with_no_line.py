#!/usr/bin/env python3
"""The tree of the Portfolio's Audit button must show each finding of that audit.

By a rule of smelt's own, the uncertified SLAG is a source of ORE. In the control, a line of its bill says so.
HOOK is no listed product, so the tree is all that the page says of it.
"""

from _browser import ask, certified, console
from _clients import CONTROL, conclude
from common import peerlog


def case():
    with console() as (cluster, page):
        cluster.write("acme", add=certified("LEAF") | {"raw": [["LEAF"]], "product": [["LEAF"]]})
        cluster.write("smelt", add={"part": [["SLAG"]], "raw": [["SLAG"]]})
        if CONTROL:
            cluster.write("smelt", add={"bom": [["ORE", "SLAG", "smelt", 1]]})
        else:
            cluster.put_rules("smelt", peerlog("rules", "standard").stdout + 'source("ORE", "SLAG", self).\n')
        if ask(cluster, "audit", "HOOK").returncode != 6:
            raise RuntimeError("SLAG is no finding")
        page.sign_in(cluster, "acme")
        page.verdict()
        page.type("input[aria-label='Part to audit']", "HOOK")
        page.click("button.primary", "Audit")
        page.text("ul.tree", "HOOK")
        tree = " ".join(page.text("section.parts .pane-body").split())
        print(f"`peerlog audit HOOK` fails. Expected a finding; got: {tree}\nThe banner: {page.verdict()}")
        return None if "finding" in tree or "no certificate" in tree else "a failed audit looks clean"


conclude(case)
