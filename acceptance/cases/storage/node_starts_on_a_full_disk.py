"""A node's whole folder is on a disk that fills while the node is down. It must start, say so, and serve once there
is room. In the control the disk does not fill. It mounts a tmpfs, in a mount namespace of its own."""

import os
import shutil
import subprocess
import sys

from _copies import CONTROL, in_step, kill, main, need, started, status, until


def small_disk(cluster):
    home = cluster.node_folder("n1")
    saved = shutil.copytree(home, cluster.folder / "saved")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", home], check=True)
    shutil.copytree(saved, home, dirs_exist_ok=True)


def case():
    with started(["acme"], 2, prepare=small_disk) as cluster:
        home = cluster.node_folder("n1")
        need(in_step(cluster, "acme"), "the copies do not serve")
        cluster.put_rules("acme", ".decl f(a: int).")
        kill(cluster, "n1")
        with open(cluster.folder / "n1.log", "wb") as log:
            (home / "filler").touch()
            if not CONTROL:
                subprocess.run(["dd", "if=/dev/zero", f"of={home}/filler", "bs=1M", "count=301"], stderr=log)
            node = subprocess.Popen([cluster.launcher, "node", home], stdout=log, stderr=log)
        try:
            until(lambda: node.poll() is not None or status(cluster, "acme", "replica"), 120)
            print(status(cluster, "acme", "replica"))
            (home / "filler").unlink()
            if node.poll() is not None or not in_step(cluster, "acme", 120):
                return [f"the node does not come back: {(cluster.folder / 'n1.log').read_text()[-1500:]}"]
            cluster.write("acme", {"f": [[1]]})
            pid = home / "pid"
            return [] if until(lambda: pid.exists() and int(pid.read_text()) == node.pid, 60) else ["no pid file"]
        finally:
            node.kill()
            node.wait()


if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv, "--inside"])
main(case)
