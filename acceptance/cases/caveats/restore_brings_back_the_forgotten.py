#!/usr/bin/env python3
"""A row is removed, a backup taken, and the row's version forgotten. Both stores are then restored from that backup.
The control takes the backup after the forgetting."""

import shutil

from _caveats import Site, main, need


def case(trigger):
    with Site(("x", "rival")) as w:
        w.up()
        w.rules("n0")
        version = w.write("n0", "loaded by mistake")
        w.call("x", "POST", "/facts", {"remove": {"f": [["loaded by mistake"]]}})
        steps = [("backup", w.top / "x.zip"), ("forget", "--before", version + 1)]
        for step in steps if trigger else reversed(steps):
            need(w.at("x", *step).returncode == 0, f"{step[0]} failed")
        need(not w.ask("rival", "?- f@x(K).", as_of={"x": version})[1], "it was not forgotten")
        w.stop_all("n0", "n1")
        for node in ("n0", "n1"):
            shutil.rmtree(w.dir(node) / "data/peers/x")
        w.cli("restore", w.top / "x.zip", w.dir("n0"))
        w.up()
        w.at("x", "status")
        status, rows, _ = w.ask("rival", "?- f@x(K).", as_of={"x": version})
        print("expected version_gone; got", status, rows)
        if rows:
            return "a rival reads the forgotten row"


main(case)
