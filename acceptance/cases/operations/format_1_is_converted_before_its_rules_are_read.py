#!/usr/bin/env python3
"""A store in format 1 has a rule that its build took and this release does not: `24/12/10`, as arithmetic.
The operator upgrades, and goes back as the copy's status and docs/operations.md say."""

from _operations import NEW, Site, main
from releases import FORMAT_ONE, launcher_of
from world import RULES, eventually


def case(trigger):
    earlier = launcher_of(FORMAT_ONE)
    with Site(launcher=earlier) as w:
        w.up()
        w.rules("n0", RULES + f"share(K, N) :- f(K), N = {'24/12/10' if trigger else '24 / 12 / 10'}.\n")
        w.add(f=[["a"]])
        w.down()
        w.launcher = NEW
        w.start("n0", "n1")
        eventually(lambda: all(w.status(node)["state"] in ("serving", "stopped") for node in w.procs), 40)
        print("after the upgrade:", w.status("n0")["state"], w.status("n0").get("reason", ""))
        print("expected: this release or the earlier one serves the fact")
        if eventually(lambda: w.query("n0")[1] == ["a"], 3):
            return None
        w.down()
        w.launcher = earlier
        w.start("n0", "n1")
        if eventually(lambda: w.query("n0")[1] == ["a"], 20):
            return None
        print("after going back:", w.status("n0"), (w.top / "n0.log").read_text().splitlines()[-1])
        return (
            "neither opens the store, which is now in "
            + (w.dir("n0") / "data/peers/x/FORMAT").read_text().splitlines()[0]
        )


main(case)
