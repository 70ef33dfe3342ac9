#!/usr/bin/env python3
"""Both of x's machines go back to snapshots, after z, on two other nodes, has seen x's revocation.
The control only restarts them."""

from _caveats import Site, door_with_a_pin, main, need


def case(trigger):
    with Site(("x", "y", "z"), 4) as w:
        w.up()
        door_with_a_pin(w, "z", "x")
        w.stop_all("n0", "n1")
        for node in ("n0", "n1"):
            w.save(w.dir(node))
        w.up()
        version = w.add("x", revoked=[["PIN", "AS9100", "2025-01-01"]])
        need(w.at("z", "audit", "DOOR").returncode == 6, "the revocation was not seen")
        w.stop_all("n0", "n1")
        for node in ("n0", "n1") if trigger else ():
            w.put_back(w.dir(node))
        w.start("n0", "n1")
        w.paired("n0", "n1", seconds=25)
        print(f"expected: a finding or an incomplete audit, since z has seen version {version}; x says", w.status("n0"))
        if w.at("z", "audit", "DOOR", "--deadline", "10s").returncode == 0:
            return "the audit passes, without an acknowledged revocation that the asking node has seen"


main(case)
