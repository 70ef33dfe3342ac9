"""B3034: `owner place` does not say that a new primary would believe its replica when it brings that primary in.

A peer of 0.3.0 is upgraded. Its primary's machine is lost before the owner has signed with this release, and the replica's host
puts other facts in place of its copy. The owner signs for a new primary. It must refuse those facts, or the owner must be warned.
With --control the owner has signed, written and signed again before the loss, as the changelog's step 7 says.
"""

import re
import signal

from _forgery import other_backup, rows_once_met, swap_the_copy
from _ops import TRIGGER, Site, last_release, main, need
from releases import RELEASE_0_4_0, launcher_of
from world import NEW, eventually


def case():
    backup = other_backup()
    with Site(launcher=last_release()) as w:
        w.up()
        w.rules("n0")
        need(w.write("n0", "true"), "the write failed")
        for release in (launcher_of(RELEASE_0_4_0), NEW):
            w.restart("n0", release)
            w.restart("n1", release)
        w.launcher = NEW
        if not TRIGGER:
            w.cli("authority", "place", w.auth, w.sign("n0", "n1"))
            w.install("n0")
            need(
                eventually(
                    lambda: w.write("n0", "true") and "believe" not in w.sign("n0", "n1", must=False).stdout, 40
                ),
                "step 7 failed",
            )

        w.stop("n0", signal.SIGKILL)
        swap_the_copy(w, "n1", backup)
        ends = eventually(lambda: re.search(r"log ends at (\S+)", w.status("n1").get("reason", "")), 30)
        need(ends, f"the replica names no place: {w.status('n1')}")
        request = w.request("new")
        said = w.sign("new", "n1", "--former-is-off", "--go-on-from", ends[1], must=False)
        print(said.stdout, said.stderr)
        w.cli("authority", "admit", w.auth, request, w.c / "owners/x/placement.txt")
        w.install("n1")
        w.install("new", everything=True)
        w.start("new")
        if (rows := rows_once_met(w, "new")) and "believe" not in said.stdout + said.stderr:
            return f"the new primary answers {rows}, and `owner place` did not say that it would believe its replica"


main(case)
