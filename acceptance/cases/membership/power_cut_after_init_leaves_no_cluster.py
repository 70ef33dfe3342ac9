"""B3443: a power cut soon after `cluster init` empties the certificates and directories, so an acknowledged write can't be read again.

A new cluster is started and written, and its machine loses power. Both nodes must start again, and have the write.
With --control the file system is synced after `cluster init`. It needs root, `mkfs.ext4` and a loop device.
"""

import contextlib
import fcntl
import os
import signal
import struct
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

from world import World

TRIGGER = "--control" not in sys.argv
SHUT_DOWN, WITHOUT_FLUSH = 0x8004587D, 2  # ext4's ioctl for dropping all that has not been synced


def run(*command):
    subprocess.run(list(map(str, command)), check=True, capture_output=True)


@contextlib.contextmanager
def own_disk():
    """Temporary folders go on an ext4 file system. Yields a function that cuts its power, ends the nodes, and mounts it again."""
    with tempfile.TemporaryDirectory() as top:
        image, disk = Path(top) / "image", Path(top) / "disk"
        disk.mkdir()
        run("truncate", "-s", "1G", image)
        run("mkfs.ext4", "-q", image)
        run("mount", "-o", "loop", image, disk)
        tempfile.tempdir = str(disk)

        def cut_power(w):
            descriptor = os.open(disk, os.O_RDONLY)
            fcntl.ioctl(descriptor, SHUT_DOWN, struct.pack("I", WITHOUT_FLUSH))
            os.close(descriptor)
            for node in list(w.procs):
                w.stop(node, signal.SIGKILL)
            run("umount", disk)
            run("mount", "-o", "loop", image, disk)

        try:
            yield cut_power
        finally:
            run("umount", "-l", disk)


def case():
    with own_disk() as cut_power, World() as w:
        if not TRIGGER:
            run("sync", "-f", w.top)
        w.start("n0", "n1")
        w.need("n0", "n1")
        w.rules("n0")
        if not w.write("n0", "kept"):
            raise RuntimeError("the write failed")
        cut_power(w)
        w.start("n0", "n1")
        for _ in range(20):
            if w.paired("n0", "n1", seconds=2) or all(each.poll() is not None for each in w.procs.values()):
                break
        if all(w.query(node)[:2] == ("complete", ["kept"]) for node in ("n0", "n1")):
            return None
        empty = sorted(
            str(file.relative_to(w.c))
            for kind in ("*.pem", "*.txt")
            for file in w.c.rglob(kind)
            if not file.stat().st_size
        )
        return f"the write can't be read, and these files are empty: {empty}"


if "--unshared" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--unshared"])
try:
    bug = case()
except (RuntimeError, OSError, subprocess.SubprocessError):
    traceback.print_exc()
    sys.exit(2)
print(f"BUG: {bug}" if bug else "ok")
sys.exit(1 if bug else 0)
