#!/usr/bin/env python3
"""A part has no bill, and is not listed as raw. In the control it is."""

from _caveats import Site, main


def case(trigger):
    with Site() as w:
        w.up()
        w.standard("x")
        w.add("x", part=[["DOOR"], ["PIN"]], bom=[["DOOR", "PIN", "x", 2]], raw=[] if trigger else [["PIN"]])
        status = w.form("x", "quantities?part=DOOR")["status"]
        print("the verdict is", status)
        if w.at("x", "query", "--form", "quantities", "DOOR").returncode == 3 and status == "complete":
            return "expected 3 only for an incomplete answer"


main(case)
