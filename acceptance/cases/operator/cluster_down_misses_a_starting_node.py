#!/usr/bin/env python3
"""docs/command-line.md: `cluster down` stops this machine's nodes.

It finds them only by their `pid` files, which a node writes seconds after it starts. Until then, as after Ctrl-C in `cluster up`,
`down` says "Stopped 0 nodes", exits with 0, and the node comes up. Here the start is held up for a moment, to make that certain.
"""

import contextlib
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import Refused, default_launcher, running


def eventually(test, seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        with contextlib.suppress(OSError, Refused):
            if result := test():
                return result
        time.sleep(0.2)
    return None


def status(cluster, peer, copy="primary"):
    return cluster.call(peer, "GET", "/status", copy=copy, timeout=5)


def main():
    with running(["acme"], 2) as cluster:
        cluster.down()
        node = cluster.start_node("n0")
        try:
            if not eventually(lambda: b"-jar" in Path(f"/proc/{node.pid}/cmdline").read_bytes(), 60):
                raise RuntimeError("the node did not start")
            node.send_signal(signal.SIGSTOP)
            down = subprocess.Popen([default_launcher(), "cluster", "down", cluster.folder], stdout=subprocess.PIPE, text=True)
            eventually(lambda: down.poll() is not None, 10)
            node.send_signal(signal.SIGCONT)
            said = down.communicate(timeout=90)[0].strip()
            if down.returncode == 0 and eventually(lambda: status(cluster, "acme"), 20):
                return f"`cluster down` said {said!r} and exited with 0, and n0 is answering"
        finally:
            node.kill()


if __name__ == "__main__":
    try:
        bug = main()
    except Exception as problem:
        print(f"could not set the case up: {problem!r}")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok")
    sys.exit(1 if bug else 0)
