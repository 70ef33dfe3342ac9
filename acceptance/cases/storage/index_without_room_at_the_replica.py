"""The replica's disk has 50 MiB free, and new rules ask for an index that needs more. They may be refused, but small
writes must go on, and both copies must serve after a restart. In the control, that disk is the primary's.
It mounts a tmpfs, in a mount namespace of its own."""

import contextlib
import os
import shutil
import subprocess
import sys

from _copies import CONTROL, NO_REPLY, in_step, kill, main, need, started, status, until
from common import outcome, random_text

RULES = ".decl f(a: int, b: text, c: int). .decl g(a: int). .export g."
SMALL = "n0" if CONTROL else "n1"
FREE_BYTES = 50 << 20


def small_disk(cluster):
    data = cluster.node_folder(SMALL) / "data"
    data.mkdir(exist_ok=True)
    saved = shutil.copytree(data, cluster.folder / "saved")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", data], check=True)
    shutil.copytree(saved, data, dirs_exist_ok=True)


def restart(cluster):
    for node in cluster.nodes:
        kill(cluster, node)
        cluster.start_node(node)
    return in_step(cluster, "acme", 40)


def takes_a_write(cluster):
    with contextlib.suppress(*NO_REPLY):
        return cluster.write("acme", {"g": [[1]]})


def case():
    with started(["acme"], 2, prepare=small_disk) as cluster:
        need(in_step(cluster, "acme"), "the copies do not serve")
        cluster.put_rules("acme", RULES)
        rows = "".join(f"{i},{random_text(400)},{i}\n" for i in range(50_000))
        cluster.load_csv("acme", "f", f"a,b,c\n{rows}".encode())
        need(restart(cluster), "the copies do not serve")  # Their rows are now in tables, so the disk stays as it is.

        data = cluster.node_folder(SMALL) / "data"
        subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(data).used + FREE_BYTES}", data], check=True)
        try:
            print("the rules made version", cluster.put_rules("acme", RULES + " .index f(b). .index f(c)."))
        except NO_REPLY as problem:
            print("the rules got", str(problem).strip())

        findings = []
        if not until(lambda: takes_a_write(cluster), 20):
            findings.append(f"no write is taken: {status(cluster, 'acme').get('reason')}")
        if not restart(cluster):
            answers = [outcome(cluster, "acme", "?- g(A).", copy=copy) for copy in ("primary", "replica")]
            findings.append(f"after a restart, queries get {answers}")
        print(shutil.disk_usage(data).free >> 20, "MiB are free")
        return findings


if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv, "--inside"])
main(case)
