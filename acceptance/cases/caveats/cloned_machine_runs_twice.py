#!/usr/bin/env python3
"""As node_runs_twice.py, but the clone can't see that its original runs, as when a whole virtual machine is cloned."""

from _caveats import main
from node_runs_twice import case

main(lambda trigger: case(trigger, left_out=("pid", "last-run.txt")))
