#!/usr/bin/env python3
"""Twenty auditors each ask one query at a warm, idle node. Together they need about 2 s, and each allows 60 s. It needs two cores.

Should: only load is refused as busy (P52), and a burst that fits is served. The control asks eight of them.
"""

import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from load import Ask, Rig, Tally, default_launcher, free_ports

scratch = Path(tempfile.mkdtemp())
(scratch / "peers").write_text("".join(f"p{i}\n" for i in range(4)))
subprocess.run([default_launcher(), "cluster", "init", scratch / "c", "--peers", scratch / "peers", "--nodes", "2", "--base-port", str(free_ports(8))],
               check=True, stdout=subprocess.DEVNULL)
rig = Rig(scratch / "c", sorted(os.sched_getaffinity(0))[:2], "-Xmx512m")
try:
    rig.start()
    rig.await_serving()
    rig.fill(7)
    rig.capacity(lambda at: rig.any_audit(at, levels=6), 8)
    second, tokens = rig.size_for(1, "p0", "p0"), [rig.token("p0", f"t{i}") for i in range(20)]

    def unserved(name, count, text):
        time.sleep(4)
        asks = rig.run(Ask(0, "p0", text(), 60, token) for token in tokens[:count])
        return count - Tally(f"{count} {name} at once", asks).complete

    join = lambda: rig.pairs("p0", 0.1 * second)
    control = unserved("joins", 8, join)
    refused = [unserved("joins", 20, join) for _ in range(2)]
finally:
    rig.kill()
    shutil.rmtree(scratch)
sys.exit(2 if control else 1 if any(refused) else 0)
