"""B1550: a damaged part of the disclosure log shows as a gap only until it is folded into the totals.

A rival reads a bill, and one bit of that segment goes bad. Later reads fill the log, which has 1 MiB.
In the control no bit goes bad.
"""

import json
import time

from _operations import Site, main

NODES = ("n0", "n1")
NAMES = [f"harmless_{number:050}" for number in range(40)]


def whole_log(w: Site) -> list[dict]:
    lines = []
    for node in NODES:
        page = {"next": 2**63 - 1}
        while "next" in page:
            page = json.loads(w.http(node, "x", "GET", f"/disclosures?limit=10000&before={page['next']}")[1])
            lines += page["disclosures"]
    return lines


def case(trigger: bool) -> str | None:
    with Site(peers=("x", "rival")) as w:
        for node in NODES:
            with open(w.dir(node) / "node.conf", "a") as settings:
                settings.write("\naccess.disclosure-log = 1MiB\n")
        w.up()
        w.rules("n0", " ".join(f"{name}(1). .export {name}." for name in ["bill", *NAMES]))
        if w.query("n1", "rival", "?- bill@x(P).")[1] != [1]:
            raise RuntimeError("the rival read nothing")
        w.down()
        (segment,) = (each for each in w.c.glob("nodes/*/data/disclosures/x/*.log") if b"bill" in each.read_bytes())
        if trigger:
            segment.write_bytes(segment.read_bytes().replace(b"bill", b"cill"))
        w.up()
        print("before the log is full:", whole_log(w))
        end = time.monotonic() + 120
        while segment.exists():
            if time.monotonic() > end:
                raise RuntimeError("the log did not fill")
            w.query("n1", "rival", "?- " + ", ".join(f"{name}@x(1)" for name in NAMES) + ".")
        traces = [line for line in whole_log(w) if "lost" in line or line["relation"] == "bill"]
        print("afterwards:", traces)
        return None if traces else "the log has neither the rival's read nor a gap"


main(case)
