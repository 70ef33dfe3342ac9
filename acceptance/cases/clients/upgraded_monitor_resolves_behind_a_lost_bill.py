"""B3601: a bill is lost under the monitor of 0.4.0. This release's then resolves the recall and the screen that it hides.

With --control all the runs are this release's.
"""

import subprocess

from _recalled_ore import BOLT, CLEAN_BOLT, of_ore, recalled_ore
from _trace import CONTROL, conclude
from cluster import default_launcher
from releases import RELEASE_0_4_0, launcher_of


def case():
    launcher = default_launcher() if CONTROL else launcher_of(RELEASE_0_4_0)
    with recalled_ore() as all_:
        state = all_.scratch / "monitor-acme"
        earlier = [launcher, "monitor", "--state", state, "--cluster", all_.cluster.folder, "--at", "acme"]
        subprocess.run(earlier, check=True)
        all_.sync("rivet-co", "--allow-removals", bom=[BOLT])
        subprocess.run(earlier, check=True)
        all_.monitor("acme")
        all_.sync("rivet-co", "--allow-removals", bom=[CLEAN_BOLT])
        if told := of_ore(all_.monitor("acme"), "resolved"):
            return f"the door still has the ore, behind the pin's lost bill, and the digest says {told}"


conclude(case)
