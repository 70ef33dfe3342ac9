#!/usr/bin/env python3
"""With a supplier down, the tree must end at its deadline of 30 s, or offer Cancel. In the control, nobody is down."""

import signal
import time

from _browser import console, shown
from _clients import CONTROL, conclude


def case():
    with console(("acme", "b", "smelt", "d")) as (cluster, page):
        page.sign_in(cluster, "acme")
        page.text("ul.tree", "HOOK")
        for copy in () if CONTROL else ("primary", "replica"):
            cluster.signal(cluster.peers["smelt"][copy], signal.SIGKILL)
        page.type("input[aria-label='Part to audit']", "HOOK")
        began = time.monotonic()
        page.click("form.controls button", "Audit")
        has_cancel = page.run(f"!!{shown('button', 'Cancel')}")
        page.wait(f"!{shown('section.parts', 'Auditing')}", 100)
        seconds = time.monotonic() - began
        print(
            f"expected the tree within 40 s, or Cancel; it took {seconds:.0f} s, {'with' if has_cancel else 'without'} Cancel"
        )
        return None if seconds < 40 or has_cancel else "it waits for two deadlines, and can't be cancelled"


conclude(case)
