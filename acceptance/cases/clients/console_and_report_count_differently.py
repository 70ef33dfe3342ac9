#!/usr/bin/env python3
"""The console's banner and the report must agree on an answer's findings.

A certificate ends in 20 days, and `expiring` is asked for 60; and `where-used` is asked. The control asks `upstream`.
"""

import re
from datetime import date, timedelta
from urllib.parse import urlencode

from _browser import ask, certified, console, revoke_ore
from _clients import CONTROL, conclude

FORMS = (
    {"upstream": {"part": "HOOK"}}
    if CONTROL
    else {"expiring": {"part": "HOOK", "days": "60"}, "where-used": {"part": "ORE", "maker": "smelt"}}
)


def case():
    with console() as (cluster, page):
        cluster.write("smelt", add=certified("PIN", until=str(date.today() + timedelta(days=20))) | {"raw": [["PIN"]]})
        cluster.write("acme", add={"bom": [["HOOK", "PIN", "smelt", 1]]})
        revoke_ore(cluster)
        record, differing = cluster.folder / "record.json", []
        for form, values in FORMS.items():
            record.unlink(missing_ok=True)
            ask(cluster, "query", "--form", form, *values.values(), "--record", record)
            done = cluster.command("report", record, "-o", cluster.folder / f"{form}.html")
            counted = re.search(r"it has (\d+) ", done.stdout + done.stderr)[1]
            page.sign_in(cluster, "acme", "&" + urlencode({"ask": form} | values))
            page.text("section.verdict:not(.working)", ", ".join(values.values()))
            banner = page.text("section.verdict strong.flag")
            print(f"{form}: expected the report's {counted} findings; the banner says {banner!r}")
            if counted not in re.findall(r"\d+", banner):
                differing.append(form)
        return f"the counts differ for {differing}" if differing else None


conclude(case)
