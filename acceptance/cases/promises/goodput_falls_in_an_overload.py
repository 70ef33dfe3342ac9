#!/usr/bin/env python3
"""Under overload, the nodes should go on completing at least half as many queries as they can (P52). At ten times
their capacity, one run completed 48%. Most runs do better, so this case seldom shows its bug.

It runs one scenario of ../../promise-check, and so needs root, nftables and about seven cores.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

CHECK = Path(__file__).resolve().parents[2] / "promise-check" / "check.py"


def main():
    with tempfile.TemporaryDirectory() as folder:
        done = subprocess.run([sys.executable, "-B", CHECK, "overload", "--seed", "5125", "--tuned", "--keep", folder], stdout=subprocess.PIPE, text=True)
    print(done.stdout.strip())
    verdict = (done.stdout.splitlines() or [""])[-1]
    if not verdict.startswith(("PASS", "FAIL")) or "vacuous" in verdict or "stuck" in verdict:
        return 2
    return int("P52/goodput" in verdict)  # Admitted queries that miss are B109.


if __name__ == "__main__":
    sys.exit(main())
