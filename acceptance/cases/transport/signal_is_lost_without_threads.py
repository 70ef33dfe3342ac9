#!/usr/bin/env python3
"""SIGTERM comes just as a node can no longer start a thread. The control waits five seconds first. Needs a C compiler."""

import signal
import sys
import time

from cluster import alive, running
from common import eventually
from failed_thread_start_leaves_zombie import restart_with_library

with running(["a", "b"], 2, "-Xmx384m -XX:ActiveProcessorCount=1") as cluster:
    flag = restart_with_library(cluster, "n1")
    pid = cluster.pid("n1")
    flag.touch()
    time.sleep(5 if "--control" in sys.argv else 0)
    cluster.signal("n1", signal.SIGTERM)
    time.sleep(3)
    flag.unlink()
    has_ended = eventually(lambda: not alive(pid), 20)
print("ok" if has_ended else "BUG: the node still runs 23 s after SIGTERM")
sys.exit(0 if has_ended else 1)
