#!/usr/bin/env python3
"""A link to a form that the node lacks must say so, and an audit's Result and Note must be in view at 1280 px.

The control spells the form rightly, and has a screen of 3000 px.
"""

import time

from _browser import console, shown
from _clients import CONTROL, conclude

HIDDEN = """[...document.querySelectorAll('[role=columnheader]')].filter(each => each.checkVisibility()
    && each.getBoundingClientRect().left + 40 > each.closest('section').getBoundingClientRect().right).map(each => each.innerText)"""


def case():
    with console() as (cluster, page):
        cluster.write(
            "smelt", add={"part": [["THERMAL-COATING"]], "certificate": [["THERMAL-COATING", "AS9100", "2099-01-01"]]}
        )
        cluster.write("acme", add={"bom": [["HOOK", "THERMAL-COATING", "smelt", 1]]})
        page.resize(3000 if CONTROL else 1280, 800)
        form = "upstream" if CONTROL else "upstraem"
        page.sign_in(cluster, "acme", f"&ask={form}&part=HOOK")
        page.text("form.question")
        time.sleep(2)
        is_silent = form not in page.text("main") and not page.run(f"!!{shown('section.verdict')}")
        page.sign_in(cluster, "acme", "&ask=upstream&part=HOOK")
        time.sleep(2)
        page.verdict()
        page.text("[role=columnheader]", "Part")
        hidden = page.run(HIDDEN)
        print(f"expected a word on the link, and all columns in view; got silence: {is_silent}, out of view: {hidden}")
        return (
            "the link is silent, or Result is out of view"
            if is_silent or any("Result" in each for each in hidden)
            else None
        )


conclude(case)
