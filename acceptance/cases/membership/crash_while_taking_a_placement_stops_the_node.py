"""B3440: a node that is killed while it takes a new placement from another node never starts again.

The owner signs again for the same two nodes, and the directory is installed at the primary. The replica hears of it, saves `owners.txt`,
and is killed before it has saved `directory.txt`. It must start again with no operator, and writes must resume.
With --control it is killed just after it has saved `directory.txt`.
"""

import signal
import subprocess
import sys
import time
import traceback

from world import World, eventually

TRIGGER = "--control" not in sys.argv


def kill_when_replaced(w, node, file):
    """Starts the installation at the primary, and kills the node as soon as that file of its own is a new one."""
    before, until = file.stat().st_ino, time.monotonic() + 30
    command = [w.launcher, "member", "install", w.dir("n0"), w.auth / "directory.txt"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL):
        while file.stat().st_ino == before:
            if time.monotonic() > until:
                raise RuntimeError(f"{node} did not take the directory")
        w.stop(node, signal.SIGKILL)


def case():
    with World() as w:
        w.start("n0", "n1")
        w.need("n0", "n1")
        w.rules("n0")
        directory = w.dir("n1") / "directory.txt"
        for _ in range(8):
            w.cli("authority", "place", w.auth, w.sign("n0", "n1"))
            earlier = directory.read_text()
            kill_when_replaced(w, "n1", w.dir("n1") / "owners.txt" if TRIGGER else directory)
            landed = (directory.read_text() == earlier) == TRIGGER
            for _ in range(3):  # as a service manager would
                w.start("n1")
                eventually(lambda: w.procs["n1"].poll() is not None or w.status("n1").get("paired"), 40)
                if w.procs["n1"].poll() is None:
                    break
            else:
                said = (w.top / "n1.log").read_text().strip().splitlines()[-1]
                return f"the node does not start, and a write gives {w.write('n0', 'k')}: {said}"
            w.need("n0", "n1")
            if landed:
                return None if eventually(lambda: w.write("n0", "k"), 20) else "writes do not resume"
        return None  # No kill fell between the two files.


try:
    bug = case()
except (RuntimeError, subprocess.SubprocessError):
    traceback.print_exc()
    sys.exit(2)
print(f"BUG: {bug}" if bug else "ok")
sys.exit(1 if bug else 0)
