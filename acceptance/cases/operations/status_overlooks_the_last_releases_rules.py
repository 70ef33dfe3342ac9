"""B1350: `peerlog status` says that all is well with a peer that still has the standard rules of 0.2.0.

In the control it has those of 0.1.0.
"""

from _operations import Site, main, standard_rules


def case(trigger: bool) -> str | None:
    with Site() as w:
        w.up()
        w.rules("n0", standard_rules("0.2.0-units" if trigger else "0.1.0"))
        return None if "old_rules" in w.show("status", "--format", "json").stdout else "outdated rules are not named"


main(case)
