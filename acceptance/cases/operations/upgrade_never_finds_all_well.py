"""B1555: the manual's rolling upgrade waits for `peerlog status` to say that all is well, which it never does.

One node is upgraded, and the owner's tools are still those of 0.2.0, since they go last.
In the control the peer has no standard rules.
"""

from _operations import Site, main
from releases import RELEASE_0_2_0, launcher_of
from world import NEW, RULES


def case(trigger: bool) -> str | None:
    old = launcher_of(RELEASE_0_2_0)
    with Site(launcher=old) as w:
        w.up()
        w.rules("n0", w.cli("rules", "standard").stdout if trigger else RULES)
        w.stop("n0")
        w.launcher = NEW
        w.start("n0")
        w.launcher = old
        w.need("n0", "n1")
        if "rules upgrade" in w.show("status").stdout:
            w.show("rules", "upgrade")
        is_stuck = "old_rules" in w.show("status", "--format", "json").stdout
        return "status still fails after its own advice was followed" if is_stuck else None


main(case)
