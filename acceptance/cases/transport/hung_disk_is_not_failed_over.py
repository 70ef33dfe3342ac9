#!/usr/bin/env python3
"""AVAILABLE: "With one copy of each peer in reach ... the query completes."

Reads of one node's store hang (a preloaded library). The node still answers pings and says `serving`, so every query that is
routed to it waits out its deadline and blames the peer with `deadline`, although the peer's other copy is sound. Needs a C compiler.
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

LIBRARY = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
static void await_disk(int file) {
  char link[64], path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  while (access(FLAG, F_OK) == 0 && readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/data/peers/")) usleep(20000);
}
ssize_t pread(int file, void *into, size_t bytes, off_t at) {
  await_disk(file);
  return ((__typeof__(pread) *) dlsym(RTLD_NEXT, "pread"))(file, into, bytes, at);
}
ssize_t pread64(int file, void *into, size_t bytes, off64_t at) {
  await_disk(file);
  return ((__typeof__(pread64) *) dlsym(RTLD_NEXT, "pread64"))(file, into, bytes, at);
}
"""


def await_serving(cluster, seconds):
    """Whether every copy serves, in step with its partner, within that time."""
    until = time.monotonic() + seconds
    while time.monotonic() < until:
        with contextlib.suppress(OSError, Refused):
            states = [cluster.call(peer, "GET", "/status", copy=copy, timeout=5)
                      for peer in cluster.peers for copy in ("primary", "replica")]
            if all(each["state"] == "serving" and each.get("paired", True) for each in states):
                return True
        time.sleep(0.3)
    return False


def stop(cluster, node, number=signal.SIGTERM):
    pid = cluster.pid(node)
    os.kill(pid, number)
    for _ in range(600):
        if not alive(pid):
            return time.sleep(0.5)
        time.sleep(0.05)
    raise RuntimeError(f"{node} did not stop")


def outcome(cluster, peer, text, **options):
    """"complete", or else what went wrong."""
    try:
        answer = cluster.query(peer, text, **options)
    except Refused as refusal:
        return f"HTTP {refusal.status}"
    except OSError as error:
        return type(error).__name__
    return " ".join([str(answer.status)] + [f"{each['peer']}:{each['reason']}" for each in answer.missing])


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
    with running(["a", "b", "c", "d"], 4, "-Xmx384m") as cluster:
        cluster.put_rules("c", ".decl n(x: int).\n.export n.")
        cluster.write("c", {"n": [[x] for x in range(20_000)]})
        flag = restart_with_library(cluster, "n2")  # The primary of c. Its replica is on n3.
        flag.touch()
        try:
            outcomes = [outcome(cluster, "a", f"?- n@c(X), X < {100 + i}.", deadline_ms=10_000) for i in range(3)]
            state = cluster.call("c", "GET", "/status")["state"] if alive(cluster.pid("n2")) else "down"
        except OSError:
            state = "down"
        finally:
            flag.unlink()
        return set(outcomes) != {"complete"}, f"with one hung disk, queries of 10 s gave {outcomes}; that copy is {state}"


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
