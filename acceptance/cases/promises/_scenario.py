"""Runs a scenario of the promise check as the case of one bug."""

import re
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import NoReturn

CHECK = Path(__file__).resolve().parents[2] / "promise-check/check.py"

# The promises of time, blame and service. Every other one is about data, answers or secrets.
OF_SERVICE = {*range(31, 37), 38, *range(44, 47), *range(48, 56)}


def conclude(arguments: str, violation: str) -> NoReturn:
    """The bug shows if a violation's name begins so. A lost write, a wrong answer or a leak gives exit code 3.

    With `--as-listed`, so does any other violation that expected.py does not excuse.
    """
    with tempfile.TemporaryDirectory() as folder:
        command = [sys.executable, "-B", str(CHECK), *arguments.split(), "--keep", folder]
        output = subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout
    print(output.strip())
    verdict = next((line for line in reversed(output.splitlines()) if line.startswith(("PASS ", "FAIL "))), "")
    if "--as-listed" in arguments:
        excused = {name.replace(" ", "/") for name in re.findall(r"fails as expected: ([^,]+),", output)}
        if not verdict or set(re.findall(r"([\w/]+):\d+", verdict)) - excused - {violation}:
            sys.exit(3)
    if not verdict:
        sys.exit(2)
    if set(map(int, re.findall(r"\bP(\d+)/", verdict))) - OF_SERVICE:
        sys.exit(3)
    if violation in verdict:  # It was seen, even if the cores were too busy for the scenario's other aims.
        sys.exit(1)
    sys.exit(2 if re.search("vacuous|stuck|checker", verdict) else 0)
