#!/usr/bin/env python3
"""A node that can't start a thread for a few seconds should recover, or stop so that its partners take over.

That happens at a limit on processes (`ulimit -u`, TasksMax, a container's pids). Here a preloaded library makes pthread_create fail.
The node used to stay up and say `serving`, with a query worker and a copy's mailbox marked as running for good.
SIGTERM must end it too, though the JVM needs a new thread to handle a signal. Needs a C compiler.
"""

import contextlib
import os
import signal
import subprocess
import sys
import time
import traceback
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import Refused, alive, running
from common import await_serving, eventually, outcome, stop

LIBRARY = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <unistd.h>
int pthread_create(pthread_t *thread, const pthread_attr_t *options, void *(*run)(void *), void *argument) {
  __typeof__(pthread_create) *real = dlsym(RTLD_NEXT, "pthread_create");
  return access(FLAG, F_OK) == 0 ? EAGAIN : real(thread, options, run, argument);
}
"""


def restart_with_library(cluster, node):
    """Preloads LIBRARY into that node. Returns the file whose existence turns the fault on."""
    flag, library = cluster.folder / "fault-is-on", cluster.folder / "fault.so"
    subprocess.run(["cc", "-shared", "-fPIC", f'-DFLAG="{flag}"', "-o", library, "-xc", "-", "-ldl"],
                   input=LIBRARY, text=True, check=True)
    stop(cluster, node)
    os.environ["LD_PRELOAD"] = str(library)
    cluster.start_node(node)
    del os.environ["LD_PRELOAD"]
    assert await_serving(cluster, 60)
    return flag


def main():
    with running(["a", "b"], 2, "-Xmx384m -XX:ActiveProcessorCount=1") as cluster:
        cluster.put_rules("b", ".decl n(x: int).\n.export n.")
        cluster.write("b", {"n": [[x] for x in range(2000)]})
        flag = restart_with_library(cluster, "n1")
        pid = cluster.pid("n1")
        time.sleep(12)  # The copies' idle threads end after 10 s.
        flag.touch()
        for _ in range(3):
            outcome(cluster, "b", "?- n(X), n(Y), X + Y = 7.", deadline_ms=2000)
        with contextlib.suppress(OSError, Refused):
            cluster.write("b", {"n": [[-1]]}, timeout=2)
        flag.unlink()
        time.sleep(10)
        if not alive(pid):
            return False, "the node stopped, so its partner takes over"
        queries = [outcome(cluster, "b", "?- n(7).", deadline_ms=3000) for _ in range(3)]
        try:
            write = f"version {cluster.write('b', {'n': [[-2]]}, timeout=15)}"
        except (OSError, Refused) as error:
            write = repr(error)[:60]
        state = cluster.call("b", "GET", "/status")["state"]
        is_broken = set(queries) != {"complete"} or not write.startswith("version")
        if not is_broken:
            flag.touch()
            time.sleep(5)
            os.kill(pid, signal.SIGTERM)
            if not eventually(lambda: not alive(pid), 20):
                cluster.signal("n1")
                return True, "SIGTERM was ignored while no thread could be started"
        else:
            cluster.signal("n1")  # SIGTERM would wait for the dead mailbox.
        return is_broken, f"10 s after threads could be had again the copy is {state}; queries: {queries}; a write: {write}"


if __name__ == "__main__":
    os.environ["PEERLOG_NO_TRAINING"] = "1"
    try:
        is_broken, finding = main()
    except Exception:
        traceback.print_exc()
        print("could not set the case up")
        sys.exit(2)
    print(("BUG: " if is_broken else "ok: ") + finding)
    sys.exit(int(is_broken))
