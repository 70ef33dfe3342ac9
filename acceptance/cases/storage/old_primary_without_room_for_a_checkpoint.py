"""The primary's disk is turned back by one small write, and has 50 MiB free, which is less than its store takes.
It must catch up. In the control, that disk is the replica's. It mounts a tmpfs, in a mount namespace of its own."""

import os
import shutil
import subprocess
import sys

from _copies import CONTROL, in_step, kill, main, need, started, status
from common import random_text

SMALL = "n1" if CONTROL else "n0"
FREE_BYTES = 50 << 20


def small_disk(cluster):
    data = cluster.node_folder(SMALL) / "data"
    data.mkdir(exist_ok=True)
    saved = shutil.copytree(data, cluster.folder / "saved")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", data], check=True)
    shutil.copytree(saved, data, dirs_exist_ok=True)


def case():
    with started(["acme"], 2, prepare=small_disk) as cluster:
        data = cluster.node_folder(SMALL) / "data"
        need(in_step(cluster, "acme"), "the copies do not serve")
        cluster.put_rules("acme", ".decl f(a: int, b: text). .decl g(a: int).")
        rows = "".join(f"{i},{random_text(400)}\n" for i in range(150_000))
        cluster.load_csv("acme", "f", f"a,b\n{rows}".encode())
        for is_saved in (False, True):  # After the first restart its rows are in tables, so the disk stays as it is.
            kill(cluster, SMALL)
            if is_saved:
                shutil.copytree(data / "peers", cluster.folder / "old")
            cluster.start_node(SMALL)
            need(in_step(cluster, "acme", 40), "the copies do not serve")

        subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(data).used + FREE_BYTES}", data], check=True)
        cluster.write("acme", {"g": [[1]]})
        kill(cluster, SMALL)
        shutil.rmtree(data / "peers")
        shutil.copytree(cluster.folder / "old", data / "peers")
        cluster.start_node(SMALL)
        return [] if in_step(cluster, "acme", 40) else [f"no catch-up: {status(cluster, 'acme').get('reason')}"]


if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv, "--inside"])
main(case)
