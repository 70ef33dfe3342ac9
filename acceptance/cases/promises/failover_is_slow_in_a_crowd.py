#!/usr/bin/env python3
"""With one copy of each peer alive, queries should complete within 3 s of a kill or a pause, with 2,000 in flight too
(P48). On seven cores, a third of them took longer. With 32 cores this passes, so it may be only capacity.

It runs `tools/faults timed`, and builds nothing, since other cases may be using the jars. Run `tools/faults --help` first.
"""

import os
import re
import subprocess
import sys
import tempfile


def main():
    with tempfile.TemporaryDirectory() as folder:
        done = subprocess.run(["tools/faults", "timed", f"{folder}/faults"], env=os.environ | {"PEERLOG_NO_BUILD": "1"},
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    print(done.stdout.strip())
    broken = re.findall(r"^BROKEN \d+ of +\d+ +(\w+):", done.stdout, re.MULTILINE)
    if done.returncode == 0:
        print("ok: every promise was kept")
        return 0
    print(f"broken: {', '.join(broken)}" if broken else "the fault test did not run to its end")
    return 1 if "FAILOVER_TIME" in broken else 2


if __name__ == "__main__":
    sys.exit(main())
