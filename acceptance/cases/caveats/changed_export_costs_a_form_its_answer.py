#!/usr/bin/env python3
"""Two makers narrow and widen the export of their bills while their customer, who may always read them, audits.
In the control they install the same rules again and again."""

import itertools
import json
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from _caveats import FAR, Site, main, need

PARTS, AUDITS = 600, 30


def case(trigger: bool) -> str | None:
    with Site(("a", "b", "c"), 3) as w:
        w.up()
        w.standard("a", "b", "c")
        wide = w.cli("rules", "standard").stdout
        narrow = wide.replace("source, component,", "source,") + "\n.export component to a.\n"
        need("source, component," in wide, "the standard export has changed")
        w.add("a", part=[["top"]], bom=[["top", "p0", "b", 1]])
        for first, (maker, supplier) in enumerate(("bc", "cb")):
            own = range(first, PARTS, 2)
            bills = [[f"p{n}", f"p{m}", supplier, 1] for n in own for m in (n + 1, n + 3) if m < PARTS]
            papers = [[f"p{n}", "AS9100", FAR, "2020-01-01"] for n in own]
            w.add(maker, part=[[f"p{n}"] for n in own], bom=bills, certificate=papers)

        def audit() -> tuple[str, list[str]]:
            code, text = w.http("n0", "a", "POST", "/query", {"form": "upstream", "parameters": {"part": "top"}})
            need(code, text)
            lines = [json.loads(line) for line in text.splitlines() if line.strip()]
            rows = sorted(str(row) for line in lines if isinstance(line.get("rows"), list) for row in line["rows"])
            return " ".join(each["reason"] for each in lines[-1].get("missing", [])) or lines[-1].get("status"), rows

        status, expected = audit()
        need(status == "complete" and len(expected) > PARTS, f"the first audit is {status}")
        answers = []
        with ThreadPoolExecutor() as pool:
            for _ in range(AUDITS):
                asked = pool.submit(audit)
                for maker, rules in itertools.product("bcb", (narrow if trigger else wide + "\n", wide)):
                    code, reply = w.call(maker, "PUT", "/rules?widen=true", rules.encode(), kind="text/plain")
                    need(code == 200, reply)
                answers.append(asked.result())
        print("expected no denial; got", outcomes := Counter(status for status, _ in answers))
        if any(status == "complete" and rows != expected for status, rows in answers):
            return "a complete audit has other rows"
        return "an audit was denied" if outcomes["denied"] else None


main(case)
