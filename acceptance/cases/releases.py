"""Builds of earlier commits, for the tests of upgrades. `releases.py COMMIT ARGUMENT...` runs a command of one."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

FORMAT_ONE, RELEASE_0_1_0, RELEASE_0_2_0, RELEASE_0_3_0 = "f03994ff", "8997f7a2", "a82eeb51", "9c8c6f1b"
RELEASE_0_4_0 = "55954b78"


def home_of(commit: str) -> Path:
    return Path(os.environ.get("PEERLOG_RELEASES", tempfile.gettempdir())) / f"peerlog-release-{commit}"


def launcher_of(commit: str) -> str:
    """Builds that commit once, in the folder PEERLOG_RELEASES or the temporary one."""
    home = home_of(commit)
    if not (home / "server/target/peerlog.jar").exists():
        home.mkdir(parents=True, exist_ok=True)
        sources = subprocess.run(["git", "archive", commit], check=True, capture_output=True).stdout
        subprocess.run(["tar", "x", "-C", home], input=sources, check=True)
        subprocess.run([home / "peerlog", "--version"], env=os.environ | {"PEERLOG_NO_BUILD": ""}, check=True)
    return str(home / "peerlog")


if __name__ == "__main__":
    subprocess.run([launcher_of(sys.argv[1]), *sys.argv[2:]], check=True)
