#!/usr/bin/env python3
"""SECURITY.md: "A removed member stays out." docs/membership.md says to back the authority's folder up, and that
`peerlog_directory_serial` shows which nodes have heard.

The folder is restored from a backup that is one change old, so its next directory has a serial that is in use. `member install` takes
it and exits with 0, and the running node silently puts its own back. Every node shows the new serial, and the member is still in.
"""

import contextlib
import shutil
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import Refused, default_launcher, running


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


def metric(cluster, node, name):
    text = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(cluster.nodes[node]["url"] + "/metrics", timeout=5).read().decode()
    return sum(float(line.split()[-1]) for line in text.splitlines() if line.startswith(name))


def main():
    with running(["acme", "rivet-co", "smelt"], 3) as cluster:
        top = cluster.folder
        authority, n0 = top / "authority", cluster.node_folder("n0")
        shutil.copytree(authority, top / "backup")
        peerlog("owner", "place", top / "owners/rivet-co", "rivet-co", "--primary", cluster.node_folder("n2"), "--replica", cluster.node_folder("n1"))
        peerlog("authority", "place", authority, top / "owners/rivet-co/placement.txt")
        peerlog("member", "install", n0, authority / "directory.txt")
        serials = lambda: [metric(cluster, node, "peerlog_directory_serial") for node in cluster.nodes]
        if not eventually(lambda: serials() == [2, 2, 2], 30):
            raise RuntimeError("the change did not spread")
        print(peerlog("authority", "remove", top / "backup", "--peer", "smelt").stdout)
        install = peerlog("member", "install", n0, top / "backup/directory.txt", must=False)
        print(install.stdout, install.stderr)
        time.sleep(5)
        members = cluster.call("acme", "GET", "/members")["members"]
        if install.returncode == 0 and "smelt" in members:
            return f"`member install` of the removal exits with 0 and the nodes' serials are {serials()}, yet the members are {members}"


if __name__ == "__main__":
    try:
        bug = main()
    except Exception as problem:
        print(f"could not set the case up: {problem!r}")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok")
    sys.exit(1 if bug else 0)
