"""`verify` gives no warning of a revocation that is dated after the record. Control: it is dated on the record's day.

It needs `faketime`, to go on to the next day.
"""

import os
import shutil

from _week import certificate, day, main, need
from cluster import default_launcher


def case(w, trigger):
    """`verify` warns that the latest versions give other rows, since the same audit now fails."""
    need(shutil.which("faketime"), "faketime is not installed")
    w.sync("rivet-co", part=["PIN"], raw=["PIN"], certificate=[certificate("PIN")])
    w.sync("acme", part=["DOOR"], bom=["DOOR,PIN,rivet-co,1"], certificate=[certificate("DOOR")])
    record = w.folder / "record.json"
    need(w.audit("--all", "--record", record) == 0, "the first audit should pass")
    w.cluster.down()
    tomorrow = w.file(
        "tomorrow",
        f"#!/bin/sh\nFAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0 FAKETIME=+1d"
        f' LD_PRELOAD="$(faketime -m -f +0 printenv LD_PRELOAD)" exec "{default_launcher()}" "$@"\n',
    )
    tomorrow.chmod(0o755)
    os.environ["PEERLOG"] = w.cluster.launcher = str(tomorrow)
    w.cluster.up()
    w.sync("rivet-co", revoked=[f"PIN,AS9100,{day(1 if trigger else 0)}"])
    need(w.audit("--all") == 6, "the next day's audit should fail")
    verified = w.run("acme", "verify", record)
    return verified.returncode != 0 or "WARNING" in verified.stdout


main(case)
