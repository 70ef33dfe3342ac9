"""The monitor of 0.4.0 has told of a recall and a screen. This release's tells nothing again, and goes on from there."""

import subprocess

from _recalled_ore import BOLT, CLEAN_BOLT, CLEAN_PIN, of_ore, recalled_ore
from _trace import conclude, site
from releases import RELEASE_0_4_0, launcher_of


def case():
    with recalled_ore() as all_:
        all_.load("acme", outside=["Stickwell"], site_certificate=site("Stickwell"), bom=["DOOR,TAPE,Stickwell,1"])
        target = ["--cluster", all_.cluster.folder, "--at", "acme"]
        state = all_.scratch / "monitor-acme"
        subprocess.run([launcher_of(RELEASE_0_4_0), "monitor", "--state", state, *target], check=True)
        if (digest := all_.monitor("acme"))["changes"] or "no change" not in digest["subject"]:
            return f'nothing was written, and the digest is "{digest["subject"]}"'
        all_.sync("rivet-co", "--allow-removals", bom=[BOLT])
        if told := of_ore(all_.monitor("acme")):
            return f"a bill is lost, and the digest says {told}"
        all_.sync("rivet-co", "--allow-removals", bom=[CLEAN_PIN, CLEAN_BOLT])
        all_.sync("smelt", "--allow-withdrawals", notice=[])
        if "resolved recall" not in of_ore(all_.monitor("acme")):
            return "the notice is withdrawn, and the digest does not say so"


conclude(case)
