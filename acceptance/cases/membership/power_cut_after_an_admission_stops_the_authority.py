"""B3444: a power cut soon after `authority admit` has ended leaves the authority unable to sign anything.

A new node is admitted, and the administrator's machine then loses power. The administrator must still be able to remove a member,
and to admit that node again. With --control the file system is synced before the cut. It needs root, `mkfs.ext4` and a loop device.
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
    with own_disk() as cut_power, World(peers=("x", "y")) as w:
        request = w.request("a")
        run("sync", "-f", w.top)  # The consortium was founded long ago.
        w.cli("authority", "admit", w.auth, request)
        if not TRIGGER:
            run("sync", "-f", w.top)
        cut_power(w)
        steps = [("remove", w.auth, "--peer", "y"), ("admit", w.auth, request), ("show", w.auth)]
        results = {step[0]: w.cli("authority", *step, must=False) for step in steps}
        return "\nBUG: ".join(
            f"`authority {name}` fails: {done.stderr.strip()}" for name, done in results.items() if done.returncode
        )


if "--unshared" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--unshared"])
try:
    bug = case()
except (RuntimeError, OSError, subprocess.SubprocessError):
    traceback.print_exc()
    sys.exit(2)
print(f"BUG: {bug}" if bug else "ok")
sys.exit(1 if bug else 0)
