"""The primary's disk loses power just after a load. When its node is back, an audit must date x's facts by that load.
In the control, the disk is synced first. It mounts ext4, in a mount namespace of its own."""

import fcntl
import os
import signal
import struct
import subprocess
import sys
import time
from datetime import datetime
from pathlib import Path

from _caveats import Site, main

SHUT_DOWN, WITHOUT_FLUSH = 0x8004587D, 2
OUTAGE_SECONDS = 10


def run(*command: str | Path) -> None:
    subprocess.run(command, check=True, capture_output=True)


def case(trigger: bool) -> str | None:
    with Site() as w:
        image, data = w.top / "disk", w.dir("n0") / "data"
        data.mkdir(exist_ok=True)
        run("truncate", "-s", "1G", image)
        run("mkfs.ext4", "-q", "-d", data, image)
        run("mount", "-o", "loop", image, data)
        w.up()
        w.standard("x")
        w.add("x", part=[["PIN"]], raw=[["PIN"]])
        loaded = w.form("x", "upstream?part=PIN")["written_at"]["x"]
        time.sleep(3)
        if not trigger:
            run("sync", "-f", data)
        disk = os.open(data, os.O_RDONLY)
        w.stop("n0", signal.SIGKILL)
        fcntl.ioctl(disk, SHUT_DOWN, struct.pack("I", WITHOUT_FLUSH))
        os.close(disk)
        run("umount", data)
        time.sleep(OUTAGE_SECONDS)
        run("mount", "-o", "loop", image, data)
        w.up()
        told = w.form("x", "upstream?part=PIN")["written_at"]["x"]
        print(f"expected the time {loaded}; got {told}")
        error = datetime.fromisoformat(told) - datetime.fromisoformat(loaded)
        return "an audit takes the restart for a load" if error.total_seconds() > OUTAGE_SECONDS else None


if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv, "--inside"])
main(case)
