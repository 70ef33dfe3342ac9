"""B3441: a node that restarts just after its new key was installed waits for itself, and its peer takes no writes.

The primary's key is changed as membership.md says: the reply is installed at that node first, while it is serving. The node is then
restarted at once, in order (or, with --kill, by a crash). Writes must resume with no signature. With --control the restart comes
once the two copies have met under the new placement.
"""

import signal
import subprocess
import sys
import time
import traceback

from world import World, eventually

TRIGGER = "--control" not in sys.argv


def case():
    with World() as w:
        w.start("n0", "n1")
        w.need("n0", "n1")
        w.rules("n0")
        for attempt in range(3):  # The node may take the new key before the signal comes.
            w.cli("member", "request", w.dir("n0"), "--new-key")
            w.cli("authority", "admit", "--replace", w.auth, w.dir("n0") / "request.pem", w.sign("n0", "n1"))
            w.install("n0", everything=True)
            if not TRIGGER:
                time.sleep(5)
                w.need("n0", "n1")
            w.stop("n0", signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM)
            w.start("n0")
            if not eventually(lambda key=f"k{attempt}": w.write("n0", key), 30):
                if "reason" not in w.status("n0"):
                    raise RuntimeError(f"the node did not start: {w.status('n0')}")
                return f"no write is taken 30 s after the restart: {w.status('n0')['reason']}"
            w.need("n0", "n1")
        return None


try:
    bug = case()
except (RuntimeError, subprocess.SubprocessError):
    traceback.print_exc()
    sys.exit(2)
print(f"BUG: {bug}" if bug else "ok")
sys.exit(1 if bug else 0)
