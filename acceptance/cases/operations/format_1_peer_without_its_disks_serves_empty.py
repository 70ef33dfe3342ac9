#!/usr/bin/env python3
"""The first start after the upgrade of a format-1 peer finds neither data folder, as with a unit that lacks --data."""

from _operations import Site, main
from releases import FORMAT_ONE, launcher_of
from world import NEW, eventually


def case(trigger):
    with Site(launcher=launcher_of(FORMAT_ONE)) as w:
        w.up()
        w.rules("n0")
        w.add(f=[["a"]])
        if not trigger:
            w.upgrade()
        w.down()
        for node in w.port:
            (w.dir(node) / "data").rename(w.top / f"volume-of-{node}")
        w.launcher = NEW
        w.start(*w.port)
        if not eventually(lambda: w.has_met("n0"), 60):
            raise RuntimeError(f"the copies did not meet: {w.status('n0')}")
        status = w.status("n0")
        print(f"expected: a copy that does not serve; got {status['state']}, at version {status['version']}")
        w.show("status")
        return status["state"] == "serving" and "a peer that has had writes is served as new"


main(case)
