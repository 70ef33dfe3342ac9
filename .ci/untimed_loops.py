"""untimed_loops.py LOOPS.PY: checks the answers and the tuples shipped round a loop of 40 peers, but not the times.

The bounds on time are lifted beforehand, since a case that is reported as slow does not have its tuples checked.
"""

import importlib
import math
import sys
from pathlib import Path

if __name__ == "__main__":
    sys.path.insert(0, str(Path(sys.argv.pop(1)).parent))
    loops = importlib.import_module("loops")
    loops.CASES.update({name: case._replace(bound=math.inf) for name, case in loops.CASES.items()})
    sys.exit(loops.main())
