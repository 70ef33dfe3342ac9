#!/usr/bin/env python3
"""docs/membership.md: `member install` "checks everything before it changes anything". Needs root, and `setpriv`.

docs/command-line.md has root install a node that runs as another user. If root then changes its key as the table says, every command
succeeds, but node.key is now readable only by root. The node takes the new directory, is refused by all, and can't start again.
"""

import os
import pwd
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import alive, default_launcher, running
from common import eventually, peerlog


def stop(cluster, node):
    pid = cluster.pid(node)
    os.kill(pid, signal.SIGTERM)
    if not eventually(lambda: not alive(pid), 30):
        raise RuntimeError(f"{node} did not stop")


def main():
    user = pwd.getpwnam("nobody")
    if os.geteuid() != 0 or not shutil.which("setpriv"):
        raise RuntimeError("this needs root, and setpriv")
    with running(["acme"], 2) as cluster:
        cluster.put_rules("acme", ".decl part(id: text).\n")
        top, n0 = cluster.folder, cluster.node_folder("n0")
        stop(cluster, "n0")
        os.chmod(top.parent, 0o755)
        (n0 / "tmp").mkdir()
        subprocess.run(["chown", "-R", f"{user.pw_uid}:{user.pw_gid}", n0], check=True)
        with open(top / "service.log", "ab") as log:
            service = subprocess.Popen(
                ["setpriv", f"--reuid={user.pw_uid}", f"--regid={user.pw_gid}", "--clear-groups", default_launcher(), "node", n0],
                env=os.environ | {"PEERLOG_NO_BUILD": "1", "PEERLOG_NO_TRAINING": "1", "HOME": str(n0),
                                  "PEERLOG_JAVA_OPTS": f"{os.environ.get('PEERLOG_JAVA_OPTS', '')} -Djava.io.tmpdir={n0 / 'tmp'}"},
                stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        try:
            if not eventually(lambda: cluster.write("acme"), 60):
                raise RuntimeError("the node did not run as another user: " + (top / "service.log").read_text()[-300:])
            if peerlog("member", "request", n0, "--new-key", must=False).returncode != 0:
                return None
            peerlog("owner", "place", top / "owners/acme", "acme", "--primary", n0, "--replica", cluster.node_folder("n1"))
            peerlog("authority", "admit", top / "authority", "--replace", n0 / "request.pem", top / "owners/acme/placement.txt")
            if peerlog("member", "install", n0, top / "authority/issued/n0.pem", top / "authority/directory.txt", must=False).returncode != 0:
                return None
            time.sleep(5)
            if not eventually(lambda: cluster.write("acme"), 20):
                why = [line for line in (top / "service.log").read_text().splitlines() if "node.key" in line]
                return f"every command exited with 0, and acme takes no writes: {why[-1:]}"
        finally:
            service.kill()
            service.wait()


if __name__ == "__main__":
    try:
        bug = main()
    except Exception as problem:
        print(f"could not set the case up: {problem!r}")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok")
    sys.exit(1 if bug else 0)
