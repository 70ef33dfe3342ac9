#!/usr/bin/env python3
"""An auditor has closed its record to other users, and the next audit saves to the same file."""

import os
import stat

from _operations import RESOURCES, Site, main


def case(trigger):
    os.umask(0o022 if trigger else 0o077)
    with Site() as w:
        w.up()
        w.rules("n0", (RESOURCES / "standard.dl").read_text())
        w.add(part=[["PIN"]], raw=[["PIN"]], certificate=[["PIN", "AS9100", {"date": "2999-01-01"}]])
        record = w.top / "record.json"
        w.at("audit", "PIN", "--record", record)
        record.chmod(0o600)
        w.at("audit", "PIN", "--record", record)
        mode = stat.S_IMODE(record.stat().st_mode)
        return mode != 0o600 and f"the record's mode went from 600 to {mode:o}"


main(case)
