#!/usr/bin/env python3
"""RECOVERS: a node with an empty disk is filled from its partner, and writes resume with no operator.

Twelve copies of 20 MB each are rebuilt at once, onto a disk that takes 2 MB/s for each (a preloaded library), which needs ten seconds.
Each sender may have 8 MiB unconfirmed, and together that is more than the receiver's `links.backlog` allows. So the receiver drops
the link, every checkpoint starts over, and none ever ends. `store.log` is small only so that small peers need a checkpoint. Needs a C compiler.
"""

import base64
import contextlib
import os
import shutil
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
ssize_t write(int file, const void *from, size_t bytes) {
  char link[64], path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  if (bytes > 4000 && access(FLAG, F_OK) == 0 && readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/data/peers/")) usleep(bytes / 2);
  return ((__typeof__(write) *) dlsym(RTLD_NEXT, "write"))(file, from, bytes);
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


def log_of(cluster, node):
    return (cluster.node_folder(node) / "node.log").read_text(errors="replace")


def configure(cluster, node, line):
    with open(cluster.node_folder(node) / "node.conf", "a") as settings:
        settings.write(f"\n{line}\n")


def random_text(length):
    return base64.b64encode(os.urandom(length * 3 // 4)).decode()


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
    with running([f"p{number}" for number in range(12)], 2, "-Xmx512m") as cluster:
        cluster.down()
        for node in cluster.nodes:
            configure(cluster, node, "store.log = 1MiB")
        cluster.up()
        csv = ("id,body\n" + "".join(f"{row},{random_text(8000)}\n" for row in range(2500))).encode()
        for peer in cluster.peers:
            cluster.put_rules(peer, ".decl note(id: int, body: text).")
            cluster.load_csv(peer, "note", csv)
        flag = restart_with_library(cluster, "n1")
        stop(cluster, "n1")
        shutil.rmtree(cluster.node_folder("n1") / "data")
        flag.touch()
        os.environ["LD_PRELOAD"] = str(cluster.folder / "fault.so")
        cluster.start_node("n1")
        del os.environ["LD_PRELOAD"]
        has_recovered = await_serving(cluster, 80)
        flag.unlink()
        drops = log_of(cluster, "n1").count("faster than they can be handled")
        checkpoints = log_of(cluster, "n0").count("sending a checkpoint")
        return not has_recovered, (f"the copies {'serve' if has_recovered else 'do not serve after 80 s'}; the receiver dropped the link "
                                   f"{drops} times, and {checkpoints} checkpoints were begun for 12 copies")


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
