"""B644: CI should run the promise check's `storm` and its hostile scenarios. This reads CI's plan, and starts no node."""

import importlib
import os
import sys

from bugs import ROOT

CHECK = "acceptance/promise-check/check.py"
WANTED = {"storm", "hostile", "spy", "saboteur"}

os.chdir(ROOT)
sys.path.insert(0, ".ci")
parts = importlib.import_module("parts").all_parts(is_full_run=True)
commands = [part.command for part in parts if CHECK in part.command]
left_out = WANTED - {command[command.index(CHECK) + 1] for command in commands}
print("CI leaves out:", ", ".join(sorted(left_out)) or "none")
sys.exit(1 if left_out else 0)
