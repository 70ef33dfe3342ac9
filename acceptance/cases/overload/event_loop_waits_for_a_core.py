#!/usr/bin/env python3
"""A node runs with and without the right to raise a priority, and takes writes and queries, which start new threads.

The threads that a refusal waits for should then rank above all the others. With that right, no other thread has had to go down.
It needs root, to run with the right.
"""

import os
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import default_launcher, running

FIRST = {"vert.x-eventloo", "vert.x-acceptor", "admission", "VM Thread"}
ALSO_FIRST = ("ranks", "GC Thread")


def ranks(pid):
    """Each thread's name and niceness."""
    found = []
    for stat in Path(f"/proc/{pid}/task").glob("*/stat"):
        try:
            head, _, rest = stat.read_text().rpartition(")")
        except OSError:
            continue
        found.append((head.partition("(")[2], int(rest.split()[16])))
    return found


def mistakes(threads, may_raise):
    own = os.getpriority(os.PRIO_PROCESS, 0)
    first = [(name, nice) for name, nice in threads if name in FIRST]
    others = [(name, nice) for name, nice in threads if name not in FIRST and not name.startswith(ALSO_FIRST)]
    best = min(nice for _, nice in others)
    wrong = [f"there is no {name}" for name in FIRST - {name for name, _ in first}]
    wrong += [f"{name} has {nice}, and others {best}" for name, nice in first if nice >= best]
    wrong += [f"the others have {best}, not {own}"] * (may_raise and best != own)
    return wrong + ["C2 has lost its low rank"] * (("C2 CompilerThre", best) in others and best < 19)


def case(may_raise):
    with running(["a", "b"], 2, "-Xmx256m -XX:ActiveProcessorCount=1") as cluster:
        cluster.put_rules("a", ".decl e(n: int). .export e.")
        cluster.load_csv("a", "e", b"n\n1\n")
        if not cluster.query("a", "?- e(N)." + " " * 20_000).rows:
            raise RuntimeError("the query found nothing")
        give_up = time.monotonic() + 20  # A new thread has its starter's rank for a moment.
        while (wrong := mistakes(ranks(cluster.pid("n0")), may_raise)) and time.monotonic() < give_up:
            time.sleep(0.2)
    print("with" if may_raise else "without", "the right:", wrong or "in order")
    return bool(wrong)


if __name__ == "__main__":
    shows = case(may_raise=True)
    with tempfile.TemporaryDirectory() as folder:
        launcher = Path(folder) / "peerlog"
        launcher.write_text(
            f'#!/bin/sh\nexec prlimit --nice=0 setpriv --bounding-set=-sys_nice "{default_launcher()}" "$@"\n'
        )
        launcher.chmod(0o755)
        os.environ["PEERLOG"] = str(launcher)
        shows |= case(may_raise=False)
    sys.exit(shows)
