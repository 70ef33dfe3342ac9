"""The monitor of 0.2.0 asks a later node, and a non-member's part is revoked. Control: today's monitor asks."""

import subprocess

from _week import Week, day, main, need, site
from cluster import default_launcher
from releases import RELEASE_0_2_0, launcher_of


def case(w: Week, trigger: bool) -> bool:
    """the second digest resolves nothing."""
    launcher = launcher_of(RELEASE_0_2_0) if trigger else default_launcher()
    monitor = [launcher, "monitor", "--state", w.folder / "monitor", "--cluster", w.cluster.folder, "--at", "acme"]
    w.sync("acme", part=["DOOR"], bom=["DOOR,TAPE,Tapeco,1"], outside=["Tapeco"], site_certificate=[site("acme")])
    subprocess.run(monitor, check=True)
    w.sync("acme", revoked=[f"TAPE,AS9100,{day(-1)}"])
    digest = subprocess.run(monitor, check=True, capture_output=True, text=True).stdout
    print(digest)
    need("digest 2" in digest, "there should be a second digest")
    return "Resolved" not in digest


main(case)
