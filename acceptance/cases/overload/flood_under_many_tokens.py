#!/usr/bin/env python3
"""One member floods its own node under many tokens, and another member's modest audits at that node are refused. It needs two cores.

Should: time is divided among members, and then among their tokens (SECURITY.md, P54), and B131 covers "a member's flood under many names".
"""

import os
import resource
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from load import Ask, Rig, Tally, default_launcher, free_ports

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
scratch = Path(tempfile.mkdtemp())
(scratch / "peers").write_text("".join(f"p{i}\n" for i in range(8)))
subprocess.run([default_launcher(), "cluster", "init", scratch / "c", "--peers", scratch / "peers", "--nodes", "2", "--base-port", str(free_ports(8))],
               check=True, stdout=subprocess.DEVNULL)
rig = Rig(scratch / "c", sorted(os.sched_getaffinity(0))[:2], "-Xmx512m")
try:
    rig.start()
    rig.await_serving()
    rig.fill(8)
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    capacity, second = rig.capacity(rig.any_audit, 15), rig.size_for(1, "p0", "p0")
    tokens, served = [rig.token("p0", f"t{i}") for i in range(100)], []
    for count in (1, 100, 10, 1, 100):
        modest = rig.steady(lambda at: Ask(at, "p2", rig.audit(7)), capacity / 8, 8)
        rig.run(modest + rig.steady(lambda at: Ask(at, "p0", rig.pairs("p0", 0.06 * second), 10, rig.dice.choice(tokens[:count])), 300, 8))
        served.append((count, Tally(f"beside {count} tokens", modest).complete / len(modest)))
        time.sleep(5)
finally:
    rig.kill()
    shutil.rmtree(scratch)
sys.exit(2 if any(share < 0.8 for count, share in served if count == 1) else 1 if any(share < 0.8 for _, share in served) else 0)
