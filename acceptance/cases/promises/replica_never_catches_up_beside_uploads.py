"""With three copies, a replica that has restarted does not catch up for as long as uploads of 10 MB keep coming.

In the control they are of 4 MB, which is small enough for the log.
"""

import base64
import os
import shutil
import signal
import sys
import tempfile
import threading
import time
from pathlib import Path

from cluster import Cluster, Refused, free_ports
from common import eventually, log_of, peerlog, stop

ROWS, PATIENCE = 40_000 if "--control" in sys.argv else 100_000, 40


def main(cluster):
    def upload(rows):
        text = base64.b32encode(os.urandom(60 * rows)).decode()
        cluster.load_csv("x", "f", ("k\n" + "".join(text[i : i + 96] + "\n" for i in range(0, len(text), 96))).encode())

    def feed():
        while not done.is_set():
            try:
                upload(ROWS)
                saved.append(1)
            except (Refused, OSError):
                time.sleep(0.2)

    def in_step():
        return all(each["paired"] for each in cluster.call("x", "GET", "/status")["replicas"])

    cluster.put_rules("x", ".decl f(k: text).\n.export f.\n")
    upload(800_000)
    done, saved, node = threading.Event(), [], cluster.peers["x"]["second_replica"]
    stop(cluster, node, signal.SIGKILL)
    threading.Thread(target=feed, daemon=True).start()
    eventually(lambda: saved, 30)
    cluster.start_node(node)
    began, caught_up = time.monotonic(), eventually(in_step, PATIENCE)
    done.set()
    checkpoints = log_of(cluster, cluster.peers["x"]["primary"]).count("sending a checkpoint of")
    print(f"expected: the replica is in step within {PATIENCE} s of its start, or is still taking its first checkpoint")
    print(
        f"got:      {'in step' if caught_up else 'still out'} after {time.monotonic() - began:.0f} s, {len(saved)} uploads, and {checkpoints} checkpoints"
    )
    return int(not caught_up and checkpoints > 1)


scratch, started = Path(tempfile.mkdtemp(prefix="peerlog-")), None
try:
    (scratch / "peers").write_text("x\n")
    peerlog(
        "cluster",
        "init",
        scratch / "c",
        "--peers",
        scratch / "peers",
        "--nodes",
        3,
        "--copies",
        3,
        "--base-port",
        free_ports(12),
    )
    (started := Cluster(scratch / "c", java_options="-Xmx512m")).up()
    code = main(started)
except Exception as problem:
    print("could not set the case up:", repr(problem))
    code = 2
finally:
    if started:
        started.down()
    shutil.rmtree(scratch, ignore_errors=True)
sys.exit(code)
