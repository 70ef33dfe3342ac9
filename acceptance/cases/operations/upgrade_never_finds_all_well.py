"""B1555: the manual's rolling upgrade waits for `peerlog status` to say that all is well, which it never does.

It follows the manual's steps, in which the owner's tools are those of 0.2.0 until both nodes are upgraded.
In the control the peer has no standard rules.
"""

import re

from _operations import Site, main
from releases import RELEASE_0_2_0, launcher_of
from world import NEW, RULES, eventually


def problems(w: Site) -> set[str]:
    return set(re.findall(r'"code" *: *"(\w+)"', w.show("status", "--format", "json").stdout))


def case(trigger: bool) -> str | None:
    old = launcher_of(RELEASE_0_2_0)
    with Site(launcher=old) as w:
        w.up()
        w.rules("n0", w.cli("rules", "standard").stdout if trigger else RULES)
        for node in ("n0", "n1"):
            w.stop(node)
            w.launcher = NEW
            w.start(node)
            w.launcher = old
            w.need("n0", "n1")
            if not eventually(lambda: problems(w) <= {"old_rules"}, 30):
                return f"after {node}, status has {problems(w)}"
            if trigger and "tools of release" not in w.show("status", "--format", "json").stdout:
                return "the advice does not say which release must run it"
        w.launcher = NEW
        if trigger:
            w.show("rules", "upgrade")
        is_well = eventually(lambda: w.show("status").returncode == 0, 30)
        return None if is_well else "status still fails after its own advice was followed"


main(case)
