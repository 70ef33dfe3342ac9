#!/usr/bin/env python3
"""A node that runs out of file descriptors for a moment should serve again when it has them back.

acceptance/promises.md lists the recoveries that need an operator, and this is not one: the disk is sound, and no sync has failed.
But a store that cannot open its next file stops for good, blames the disk, and its peer takes no more writes.
"""

import contextlib
import os
import resource
import sys
import traceback
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import Refused, running
from common import await_serving, random_text


def main():
    with running(["a"], 2, "-Xmx384m") as cluster:
        cluster.put_rules("a", ".decl note(id: int, body: text).")
        pid = cluster.pid("n1")
        usual = resource.prlimit(pid, resource.RLIMIT_NOFILE)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, usual[1]))
        with contextlib.suppress(Refused, TimeoutError):
            for number in range(30):
                cluster.write("a", {"note": [[number * 1000 + row, random_text(8000)] for row in range(400)]}, timeout=10)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, usual)
        if await_serving(cluster, 30):
            cluster.write("a", {"note": [[-1, "again"]]})
            return False, "both copies serve again, and take writes"
        state = cluster.call("a", "GET", "/status", copy="replica")["state"]
        return True, f"30 s after its descriptors came back the replica is {state}, and the peer takes no writes"


if __name__ == "__main__":
    os.environ["PEERLOG_NO_TRAINING"] = "1"
    try:
        is_broken, finding = main()
    except Exception:
        traceback.print_exc()
        print("could not set the case up")
        sys.exit(2)
    print(("BUG: " if is_broken else "ok: ") + finding)
    sys.exit(int(is_broken))
