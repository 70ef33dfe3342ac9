#!/usr/bin/env python3
"""docs/membership.md: "The commands refuse to replace or move both in one step."

One `authority admit --replace` that gives the primary a new machine and moves the replica to a new node should be refused.
It is accepted. The two empty copies then agree that the peer is new, and both say `serving`, which is the document's
signal to delete the old copy.
"""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import Refused, alive, default_launcher, free_ports, running


def peerlog(*arguments, must=True, timeout=120, **options):
    """Runs the command line. With `must`, a failure means that the case could not be set up."""
    done = subprocess.run([default_launcher(), *map(str, arguments)], capture_output=True, text=True, timeout=timeout, **options)
    if must and done.returncode != 0:
        raise RuntimeError(f"peerlog {' '.join(map(str, arguments))} gave {done.returncode}: {done.stderr}")
    return done


def eventually(test, seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        with contextlib.suppress(OSError, Refused):
            if result := test():
                return result
        time.sleep(0.2)
    return None


def add_node(cluster, name, folder, port):
    """Lets the client, and `cluster down`, know of a node that `cluster init` did not make."""
    cluster.nodes[name] = {"url": f"http://127.0.0.1:{port}", "dir": os.path.relpath(folder, cluster.folder)}
    description = json.loads((cluster.folder / "cluster.json").read_text())
    (cluster.folder / "cluster.json").write_text(json.dumps(description | {"nodes": cluster.nodes}))


def stop(cluster, node):
    pid = cluster.pid(node)
    os.kill(pid, signal.SIGTERM)
    if not eventually(lambda: not alive(pid), 30):
        raise RuntimeError(f"{node} did not stop")


def status(cluster, peer, copy="primary"):
    return cluster.call(peer, "GET", "/status", copy=copy, timeout=5)


def main():
    with running(["acme"], 2) as cluster:
        cluster.put_rules("acme", ".decl part(id: text).\n.export part.\n")
        saved = cluster.write("acme", add={"part": [["K-7731"]]})
        top, port = cluster.folder, free_ports(4)
        authority = top / "authority"
        peerlog("member", "request", top / "new-n0", "--name", "n0", "--host", "127.0.0.1", "--port", port, "--peers", "acme")
        peerlog("member", "request", top / "n2", "--name", "n2", "--host", "127.0.0.1", "--port", port + 2, "--peers", "acme")
        peerlog("owner", "place", top / "owners/acme", "acme", "--primary", top / "new-n0", "--replica", top / "n2")
        admit = peerlog("authority", "admit", authority, "--replace", top / "new-n0/request.pem", top / "n2/request.pem",
                        top / "owners/acme/placement.txt", must=False)
        if admit.returncode != 0:
            print(admit.stderr)
            return None
        stop(cluster, "n0")
        for name, folder, at in (("n0", top / "new-n0", port), ("n2", top / "n2", port + 2)):
            peerlog("member", "install", folder, authority / "ca.pem", authority / "directory.txt", authority / f"issued/{name}.pem")
            add_node(cluster, name, folder, at)
            cluster.start_node(name)
        cluster.peers["acme"]["replica"] = "n2"

        def new_token():
            return peerlog("owner", "token", top / "owners/acme", must=False).stdout.strip()

        cluster.peers["acme"]["owner_token"] = eventually(new_token, 60)
        both = lambda: [status(cluster, "acme", copy) for copy in ("primary", "replica")]
        eventually(lambda: all(each["state"] == "serving" for each in both()), 30)
        now = [(each["state"], each["version"]) for each in both()]
        if all(state == "serving" and version < saved for state, version in now):
            return f"the authority took both copies off their disks in one step; acme had version {saved}, and its copies now say {now}"


if __name__ == "__main__":
    try:
        bug = main()
    except Exception as problem:
        print(f"could not set the case up: {problem!r}")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok")
    sys.exit(1 if bug else 0)
