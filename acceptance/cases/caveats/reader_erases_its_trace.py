#!/usr/bin/env python3
"""A rival reads a bill, and then asks harmless questions. To be quick, the log has 1 MiB. The control asks few."""

import json
import os
import time

from _caveats import Site, eventually, main, need


def case(trigger):
    with Site(("x", "rival")) as w:
        for node in ("n0", "n1"):
            with open(w.dir(node) / "node.conf", "a") as settings:
                settings.write("\naccess.disclosure-log = 1MiB\n")
        w.up()
        names = [f"harmless_{os.urandom(20).hex()}" for _ in range(30)]
        w.program("x", 'bill("PIN"). .export bill. ' + " ".join(f"{name}(1). .export {name}." for name in names))

        def log():
            pages = []
            for node in ("n0", "n1"):
                pages.append(w.http(node, "x", "GET", "/disclosures?limit=10000")[1])
                while before := json.loads(pages[-1]).get("next"):
                    pages.append(w.http(node, "x", "GET", f"/disclosures?limit=10000&before={before}")[1])
            need(all("disclosures" in json.loads(page) for page in pages), "the log can't be read")
            return "".join(pages)

        need(w.ask("rival", "?- bill@x(P).")[1], "no rows")
        need(eventually(lambda: '"bill"' in log(), 15), f"the read was not logged: {log()[:300]}")
        asked, began = 0, time.monotonic()
        while time.monotonic() < began + 25 if trigger else asked < 3:
            w.ask("rival", "?- " + ", ".join(f"{name}@x(1)" for name in names) + ".")
            asked += 1
        time.sleep(4)
        after = log()
        print(
            f"after {asked} more queries, expected a trace of the read; its entries:",
            after.count('"bill"'),
            "of",
            after.count('"relation"'),
            "gaps:",
            after.count('"lost"'),
        )
        if '"bill"' not in after:
            return "nothing shows any more that the rival read the bill"


main(case)
