#!/usr/bin/env python3
"""One node starts on an old data/, and the other on an empty one. Both nodes' own folders are current.
The control only empties the one."""

import shutil

from _caveats import Site, door_with_a_pin, main


def case(trigger):
    with Site(("x", "y", "z"), 4) as w:
        w.up()
        door_with_a_pin(w, "z", "x")
        w.stop("n0")
        w.save(w.dir("n0") / "data")
        w.up()
        w.add("x", revoked=[["PIN", "AS9100", "2025-01-01"]])
        w.stop_all("n0", "n1")
        shutil.rmtree(w.dir("n1") / "data")
        if trigger:
            w.put_back(w.dir("n0") / "data")
        w.start("n0", "n1")
        w.paired("n0", "n1", seconds=25)
        w.at("x", "status")
        print("expected: a finding, or an incomplete audit")
        if w.at("z", "audit", "DOOR", "--deadline", "10s").returncode == 0:
            return "the customer's audit passes, without an acknowledged revocation"


main(case)
