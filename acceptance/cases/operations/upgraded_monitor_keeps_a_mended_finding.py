"""B1843: a finding that is mended on the night of the monitor's upgrade stays open, as out of sight.

DOOR has the uncertified BAD, and MYSTERY, which has never had a bill. BAD is replaced. In the control, the first run is
this release's too.
"""

from _operations import Site, main
from releases import RELEASE_0_2_0, launcher_of
from world import NEW


def case(trigger: bool) -> str | None:
    with Site(launcher=launcher_of(RELEASE_0_2_0) if trigger else NEW) as w:
        w.up()
        w.rules("n0", w.cli("rules", "standard").stdout)
        w.add(
            part=[["DOOR"], ["MYSTERY"], ["BAD"], ["GOOD"]],
            product=[["DOOR"]],
            raw=[["BAD"], ["GOOD"]],
            bom=[["DOOR", "MYSTERY", "x", 1], ["DOOR", "BAD", "x", 1]],
            certificate=[[part, "AS9100", "2099-01-01"] for part in ("DOOR", "MYSTERY", "GOOD")],
        )
        w.at("monitor", "--state", w.top / "monitor")
        w.upgrade()
        w.at("rules", "upgrade")
        change = {"remove": {"bom": [["DOOR", "BAD", "x", 1]]}, "add": {"bom": [["DOOR", "GOOD", "x", 1]]}}
        if w.http("n0", "x", "POST", "/facts", change)[0] != 200:
            raise RuntimeError("BAD was not replaced")
        digests = [w.show("monitor", "--state", w.top / "monitor").stdout for _ in range(2)]
        return None if any("1 resolved" in each for each in digests) else "BAD is never resolved"


main(case)
