"""A peer whose disks have a quarter free. That is less than its store takes.

A preloaded `time`, which RocksDB uses and Java does not, can move that clock on. It needs root and a C compiler.
"""

import base64
import contextlib
import json
import os
import shutil
import subprocess
import sys
import time

from world import World

FACTS = 700_000
FREE_BYTES = 110 << 20
LIBRARY = """
#include <time.h>
#include <unistd.h>
time_t time(time_t *into) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  now.tv_sec += access(FLAG, F_OK) == 0 ? 31 * 86400 : 0;
  return into ? *into = now.tv_sec : now.tv_sec;
}
"""


def text():
    return base64.b64encode(os.urandom(150)).decode()


def send(w, path, body, kind):
    code, reply = w.http("n0", "x", "POST", path, body.encode(), kind=kind, timeout=200)
    if code != 200:
        raise RuntimeError(reply)


def await_quiet(disks):
    last = None
    while last != (last := [shutil.disk_usage(disk).used for disk in disks]):
        time.sleep(12)


def write_many(w, timeout=200):
    """400 kB, after which an idle store flushes."""
    return w.http(
        "n0",
        "x",
        "POST",
        "/facts",
        json.dumps({"add": {"f": [[text()] for _ in range(2000)]}}).encode(),
        timeout=timeout,
    )


def in_own_mounts():
    if "--has-own-mounts" not in sys.argv:
        os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--has-own-mounts"])


@contextlib.contextmanager
def peer(settings=""):
    """Gives the world, its two disks, and the file whose existence makes it a month later."""
    with World() as w:
        flag, library, disks = (
            w.top / "a-month-later",
            w.top / "clock.so",
            [w.dir(node) / "data" for node in ("n0", "n1")],
        )
        subprocess.run(
            ["cc", "-shared", "-fPIC", f'-DFLAG="{flag}"', "-o", library, "-xc", "-"],
            input=LIBRARY,
            text=True,
            check=True,
        )
        for disk in disks:
            disk.mkdir(exist_ok=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1500m", "none", disk], check=True)
            with open(disk.parent / "node.conf", "a") as file:
                file.write(f"\n{settings}\n")
        try:
            w.start("n0", "n1", prefix=("env", f"LD_PRELOAD={library}"))
            w.need("n0", "n1")
            w.rules("n0")
            send(w, "/facts/f", "k\n" + "".join(text() + "\n" for _ in range(FACTS)), "text/csv")
            await_quiet(disks)
            for disk in disks:
                subprocess.run(
                    ["mount", "-o", f"remount,size={shutil.disk_usage(disk).used + FREE_BYTES}", disk], check=True
                )
                print(f"{disk.parent.name}: {FREE_BYTES / shutil.disk_usage(disk).total:.0%} is free")
            yield w, disks, flag
        finally:
            for disk in disks:
                subprocess.run(["umount", "--lazy", disk], check=False)


def fails_under_writes(w, disks, count):
    writes, answers, least = [], [], FREE_BYTES
    for _ in range(count):
        writes.append(write_many(w, timeout=30)[0] == 200)
        pause_until = time.monotonic() + 4
        while time.monotonic() < pause_until:
            answers.append(any(w.query(node, text='?- f("a").')[0] == "complete" for node in ("n0", "n1")))
            least = min(least, *(shutil.disk_usage(disk).free for disk in disks))
            time.sleep(0.05)
    stops = [(w.top / f"{node}.log").read_text().count("this copy has stopped") for node in ("n0", "n1")]
    print(
        f"{writes.count(False)} of {len(writes)} writes failed; neither copy answered {answers.count(False)} of {len(answers)} queries;",
        f"the copies stopped {stops} times; the least room was {least >> 20} MiB",
    )
    return not all(writes) or not all(answers) or any(stops)
