"""The violations that open bugs are known to cause. Each is a late reply or a refusal, and never a wrong answer."""

import sys
from collections.abc import Mapping
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "cases"))
from bugs import read_bugs

# A violation fails the build again as soon as all of its bugs are mended.
CAUSES = {
    "P34 missed": [110],
    "P34 no_proof": [110],
    "P35 late": [107],
    "P46 waiting": [116],
    "P48 failover": [120],
    "P48 recovery": [121],
    "P49 late_429": [109],
    "P49 missed": [109, 108],
    "P50 load_blamed": [110],
    "P52 busy": [111, 118],
    "P52 busy_elsewhere": [118, 248],
    "P52 goodput": [119],
    "P54 bystander": [112, 210],
}

# Beyond these, a failover or the end of a query is broken, and not just slow beside a node that has restarted.
# A run has 50 to 160 queries in flight at its faults. The most seen with nodes starved on two cores were 7 and 14.
MOST_EXCUSED = {"P34 missed": 10, "P34 no_proof": 10, "P48 failover": 20}


def explained(violations: Mapping[str, list[str]]) -> dict[str, int]:
    """Those of the violations that an open bug explains, each with that bug's number."""
    still_open = {bug.number for bug in read_bugs() if bug.is_open}
    few = [name for name, seen in violations.items() if len(seen) <= MOST_EXCUSED.get(name, len(seen))]
    causes = {violation: [bug for bug in CAUSES.get(violation, []) if bug in still_open] for violation in few}
    return {violation: bugs[0] for violation, bugs in causes.items() if bugs}
