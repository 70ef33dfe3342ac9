"""The node of acme's replica, which is also forge's primary, has 150 MiB free. acme uploads 100 MB to a relation with
two indexes. That must get 503 and stop nothing. In the control, forge sends the same file, and is refused as promised.
It mounts a tmpfs, in a mount namespace of its own."""

import os
import shutil
import subprocess
import sys
import threading
import time

from _copies import CONTROL, NO_REPLY, in_step, main, need, started, status
from common import random_text


def case():
    mounted = []

    def small_disk(cluster):
        need(cluster.peers["acme"]["replica"] == cluster.peers["forge"]["primary"], "the copies are placed otherwise")
        data = cluster.node_folder(cluster.peers["acme"]["replica"]) / "data"
        data.mkdir(exist_ok=True)
        saved = shutil.copytree(data, cluster.folder / "saved")
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=150m", "tmpfs", data], check=True)
        shutil.copytree(saved, data, dirs_exist_ok=True)
        mounted.append(data)

    with started(["acme", "forge"], 2, prepare=small_disk) as cluster:
        try:
            for peer in cluster.peers:
                need(in_step(cluster, peer), "the copies do not serve")
                cluster.put_rules(peer, ".decl f(a: text, b: text). .index f(b). .decl g(x: text).")
            file = "a,b\n" + "".join(f"A{i},{random_text(200)}\n" for i in range(480_000))

            def upload():
                try:
                    print(
                        "the upload made version",
                        cluster.load_csv("forge" if CONTROL else "acme", "f", file.encode())["version"],
                    )
                except NO_REPLY as problem:
                    print("the upload got", str(problem).strip())

            uploader = threading.Thread(target=upload)
            uploader.start()
            while uploader.is_alive():
                time.sleep(0.05)
                try:
                    cluster.write("forge", {"g": [[random_text(4000)]]})
                except NO_REPLY:
                    pass
            time.sleep(3)
            states = {"acme's replica": status(cluster, "acme", "replica"), "forge's primary": status(cluster, "forge")}
            print("expected both to go on serving; got", {name: state["state"] for name, state in states.items()})
            return [
                f"{name} has stopped: {state['reason']}"
                for name, state in states.items()
                if state["state"] != "serving"
            ]
        finally:
            subprocess.run(["umount", "-l", mounted[0]], check=False)


if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv, "--inside"])
main(case)
