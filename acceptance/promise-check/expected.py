"""The violations that open bugs are known to cause. Each is a late reply or a refusal, and never a wrong answer.

The judge notes these with `expect`, which goes on judging the same request. So none can hide another violation.
"""

import sys
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

sys.path.append(str(Path(__file__).resolve().parents[1] / "cases"))
from bugs import read_bugs


class Excuse(NamedTuple):
    bug: int  # The violation fails the build again as soon as this is mended.
    most: int  # In one run, which has 2,000 to 8,000 queries, and 50 to 160 in flight at its faults.


# journal/excuses.md has the runs behind each cap.
EXCUSES = {
    "P34 missed": Excuse(110, most=10),
    "P34 no_proof": Excuse(110, most=10),
    "P35 late": Excuse(107, most=5),
    "P46 waiting": Excuse(116, most=5),
    "P48 failover": Excuse(120, most=20),
    "P48 recovery": Excuse(121, most=10),
    "P49 late_429": Excuse(109, most=45),
    "P52 busy": Excuse(571, most=20),
    "P52 busy_elsewhere": Excuse(118, most=60),
}


def explained(violations: Mapping[str, list[str]]) -> dict[str, Excuse]:
    still_open = {bug.number for bug in read_bugs() if bug.is_open}
    return {
        name: excuse
        for name, excuse in EXCUSES.items()
        if excuse.bug in still_open and 0 < len(violations.get(name, ())) <= excuse.most
    }
