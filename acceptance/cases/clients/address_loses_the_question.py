#!/usr/bin/env python3
"""The address must name the question that is on show, and Back must lead to the one before.

Two parts are audited in Ask; then Back is pressed; and then Ask is left and entered again. The control asks each by a link.
"""

import time

from _browser import certified, console
from _clients import CONTROL, conclude


def case():
    with console() as (cluster, page):
        cluster.write("acme", add=certified("DOOR") | {"raw": [["DOOR"]]})

        def audit(part):
            if CONTROL:
                page.run(f"location.hash = 'peer=acme&ask=upstream&part={part}'")
            else:
                page.type("input[name=part]", part)
                page.click("form.question button.primary")
            page.text("section.verdict:not(.working)", part)

        page.sign_in(cluster, "acme")
        page.click("nav a", "Ask")
        audit("HOOK")
        audit("DOOR")
        page.run("history.back()")
        time.sleep(2)
        after_back = page.wait("location.hash")
        page.click("nav a", "Ask")
        audit("DOOR")
        if not CONTROL:
            page.click("nav a", "Compare")
            page.click("nav a", "Ask")
        page.text("section.verdict", "DOOR")
        beside_door = page.wait("location.hash")
        print(
            f"expected HOOK after Back, and got {after_back}; expected DOOR beside its verdict, and got {beside_door}"
        )
        return None if "HOOK" in after_back and "DOOR" in beside_door else "the address does not follow the questions"


conclude(case)
