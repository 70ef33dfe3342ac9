#!/usr/bin/env python3
"""On small data, a returning node should serve within 20 s (P48). When ten nodes on five busy cores start at once under a light load,
with no class data from `peerlog train`, some take longer. It depends on the machine, so this case does not always show its bug.

It runs one scenario of ../../promise-check, and so needs root, nftables and about seven cores.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

CHECK = Path(__file__).resolve().parents[2] / "promise-check" / "check.py"


def main():
    with tempfile.TemporaryDirectory() as folder:
        done = subprocess.run([sys.executable, "-B", CHECK, "crash", "--seed", "6101", "--tuned", "--seconds", "0", "--keep", folder], stdout=subprocess.PIPE, text=True)
    print(done.stdout.strip())
    verdict = (done.stdout.splitlines() or [""])[-1]
    if "P48/recovery" in verdict:  # It was seen, even if the cores were too busy for the scenario's other aims.
        return 1
    if not verdict.startswith(("PASS", "FAIL")) or "vacuous" in verdict or "stuck" in verdict:
        return 2
    return 0  # Admitted queries that miss after a restart are B109.


if __name__ == "__main__":
    sys.exit(main())
