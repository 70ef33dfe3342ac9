#!/usr/bin/env python3
"""Each of 1,000 products has 100 parts of its own, and one assembly of 5,000 parts that all share. The node has 32 MiB for
requests, too little to hold them all. The control has the default."""

import json

from _caveats import Site, main, need, site_certificate

SHARED_PARTS = 5000


def facts_read_at_y(w: Site, **form: object) -> int:
    code, reply = w.http("n0", "x", "POST", "/query", {"profile": True, "deadline_ms": 100_000, **form}, timeout=110)
    need(code == 200, f"the form got {code} {reply}")
    verdict = json.loads(reply.splitlines()[-1])
    need(verdict["status"] == "complete", f"the form ended with {verdict}")
    return int(verdict["work"]["y"]["facts_read"])


def case(trigger: bool) -> str | None:
    with Site(peers=("x", "y")) as w:
        if trigger:
            with (w.dir("n0") / "node.conf").open("a") as settings:
                settings.write("\nrequest.memory = 32MiB\n")
        w.up()
        w.standard("x", "y")
        shared = [f"S-{number}" for number in range(SHARED_PARTS)]
        w.add(
            "y",
            site_certificate=site_certificate("y"),
            part=[[part] for part in ["ENGINE", *shared]],
            raw=[[part] for part in shared],
            bom=[["ENGINE", part, "y", 1] for part in shared],
        )
        w.add("x", site_certificate=site_certificate("x"))
        products = [f"K-{number}" for number in range(1000)]
        lines = [(product, f"{product}-{number}") for product in products for number in range(100)]
        parts = "".join(f"{part}\n" for _, part in lines)
        synced = w.sync(
            "x",
            raw="part\n" + parts,
            part="id\n" + parts + "".join(f"{product}\n" for product in products),
            bom="assembly,part,supplier,quantity\n"
            + "".join(f"{product},{part},x,1\n" for product, part in lines)
            + "".join(f"{product},ENGINE,y,1\n" for product in products),
        )
        need(synced.returncode == 0, "the sync failed")

        once = facts_read_at_y(w, form="upstream", parameters={"part": "K-7"})
        in_all = facts_read_at_y(w, form="portfolio")
        print(f"expected y to read about {once} facts, as for one product; it read {in_all}")
        return "a portfolio walks a shared part more than once" if in_all > 1.5 * once else None


main(case)
