#!/usr/bin/env python3
"""Four members ask twelve small queries at once, each second, which takes about a third of a node. It needs two cores.

Should: service resumes when a crowd of 0.2 s has gone (P52), and a burst that fits is served (P132). The control has no crowd.
"""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from load import Ask, Rig, Tally, default_launcher, free_ports

MEMBERS = ("p0", "p2", "p4", "p6")


def bursts(seconds: range, size: float) -> list[Ask]:
    return [Ask(at, member, Rig.pairs("p0", size), 5) for at in seconds for member in 3 * MEMBERS]


scratch = Path(tempfile.mkdtemp())
(scratch / "peers").write_text("".join(f"p{i}\n" for i in range(8)))
subprocess.run(
    [
        default_launcher(),
        "cluster",
        "init",
        scratch / "c",
        "--peers",
        scratch / "peers",
        "--nodes",
        "2",
        "--base-port",
        str(free_ports(8)),
    ],
    check=True,
    stdout=subprocess.DEVNULL,
)
rig = Rig(scratch / "c", sorted(os.sched_getaffinity(0))[:2], "-Xmx512m")
try:
    rig.start()
    rig.await_serving()
    rig.fill(5)
    rig.capacity(lambda at: rig.any_audit(at, levels=4), 5)
    second = rig.size_for(0.3, "p0", "p0") / 0.3
    control = Tally("with no crowd", rig.run(bursts(range(5), 0.025 * second)))
    crowd = [Ask(i / 400, member, rig.pairs("p0", 0.1 * second), 2) for i, member in enumerate(20 * MEMBERS)]
    light = bursts(range(2, 14), 0.025 * second)
    rig.run(crowd + light)
    after = Tally("6 to 13 s after the crowd", [ask for ask in light if ask.at >= 6])
finally:
    rig.kill()
    shutil.rmtree(scratch)
sys.exit(2 if control.complete < len(control.asks) else 1 if after.complete < len(after.asks) else 0)
