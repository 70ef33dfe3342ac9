"""The primary's `data/` is a small file system with 10 MiB free. An upload of 3.5 MB must get 503 and stop nothing.
The control sends one of 6 MB, for which the room is checked. It mounts a tmpfs, in a mount namespace of its own."""

import os
import shutil
import subprocess
import sys
import time

from _copies import CONTROL, Refused, in_step, main, need, started, status
from common import outcome, random_text

FREE = 10 << 20


def case():
    mounted = []

    def small_disk(cluster):
        data = cluster.node_folder(cluster.peers["acme"]["primary"]) / "data"
        data.mkdir(exist_ok=True)
        saved = shutil.copytree(data, cluster.folder / "saved")
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", data], check=True)
        shutil.copytree(saved, data, dirs_exist_ok=True)
        mounted.append(data)

    with started(["acme"], 2, prepare=small_disk) as cluster:
        try:
            need(in_step(cluster, "acme"), "the copies do not serve")
            cluster.put_rules("acme", ".decl f(a: text, b: text). .decl g(x: text). .export g.")
            (mounted[0] / "filler").write_bytes(bytes(shutil.disk_usage(mounted[0]).free - FREE))
            file = "a,b\n" + "".join(f"A{i},{random_text(200)}\n" for i in range(30_000 if CONTROL else 17_000))
            try:
                reply = cluster.load_csv("acme", "f", file.encode())["version"]
            except Refused as refusal:
                reply = refusal
            time.sleep(5)
            state = status(cluster, "acme")
            print(f"{len(file)} bytes with {FREE} free: expected 503, and a primary that goes on serving")
            print(f"got {reply}\nthe primary is {state['state']}: {state.get('reason')}")
            print(f"a query there: {outcome(cluster, 'acme', '?- g(X).')}")
            return ["the upload was saved though it left under 128 MiB"] * isinstance(reply, int) + [
                "the upload filled the disk and stopped the primary"
            ] * (state["state"] != "serving")
        finally:
            subprocess.run(["umount", "-l", mounted[0]], check=False)


if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv, "--inside"])
main(case)
