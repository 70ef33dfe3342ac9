"""The replica's disk has 40 MiB free, and one write needs more than it can spare. That may be refused, but small
writes must go on, and both copies must serve after a restart. In the control, that disk is the primary's.
It mounts a tmpfs, in a mount namespace of its own."""

import contextlib
import os
import shutil
import subprocess
import sys

from _copies import CONTROL, NO_REPLY, in_step, kill, main, need, started, status, until
from cluster import Cluster
from common import outcome, random_text

RULES = ".decl f(a: int, b: text, c: int). .index f(b). .index f(c). .decl g(a: int). .export g."
SMALL = "n0" if CONTROL else "n1"
FREE_BYTES = 40 << 20


def small_disk(cluster: Cluster) -> None:
    data = cluster.node_folder(SMALL) / "data"
    data.mkdir(exist_ok=True)
    saved = shutil.copytree(data, cluster.folder / "saved")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", data], check=True)
    shutil.copytree(saved, data, dirs_exist_ok=True)


def takes_a_write(cluster: Cluster) -> int | None:
    with contextlib.suppress(*NO_REPLY):
        return cluster.write("acme", {"g": [[1]]})
    return None


def case() -> list[str]:
    with started(["acme"], 2, prepare=small_disk) as cluster:
        need(in_step(cluster, "acme"), "the copies do not serve")
        cluster.put_rules("acme", RULES)
        data = cluster.node_folder(SMALL) / "data"
        subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(data).used + FREE_BYTES}", data], check=True)
        need(takes_a_write(cluster), "a small write does not fit")
        try:
            print("it made version", cluster.write("acme", {"f": [[i, random_text(400), i] for i in range(15_000)]}))
        except NO_REPLY as problem:
            print("the large write got", str(problem).strip())

        findings = []
        if not until(lambda: takes_a_write(cluster), 20):
            findings.append(f"no write is taken: {status(cluster, 'acme').get('reason')}")
        for node in cluster.nodes:
            kill(cluster, node)
            cluster.start_node(node)
        if not in_step(cluster, "acme", 40):
            answers = [outcome(cluster, "acme", "?- g(A).", copy=copy) for copy in ("primary", "replica")]
            findings.append(f"after a restart, queries get {answers}")
        print(shutil.disk_usage(data).free >> 20, "MiB are free")
        return findings


if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv, "--inside"])
main(case)
