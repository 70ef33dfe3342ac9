#!/usr/bin/env python3
"""A step that the administrator's commands accept must not take another member's peer out of service.

rivet-co, whose replica is on n2, is removed. Later it joins again on the same nodes, from a new owner's folder. `authority place` has
forgotten the former owner's key and so asks for no --new-owner, but n1 and n2 remember it and refuse that directory and every later one.
They are then refused by everyone who has it, and acme and smelt, who did nothing, take no writes.
"""

import contextlib
import os
import signal
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import Refused, alive, default_launcher, running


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


def stop(cluster, node):
    pid = cluster.pid(node)
    os.kill(pid, signal.SIGTERM)
    if not eventually(lambda: not alive(pid), 30):
        raise RuntimeError(f"{node} did not stop")


def metric(cluster, node, name):
    text = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(cluster.nodes[node]["url"] + "/metrics", timeout=5).read().decode()
    return sum(float(line.split()[-1]) for line in text.splitlines() if line.startswith(name))


def status(cluster, peer, copy="primary"):
    return cluster.call(peer, "GET", "/status", copy=copy, timeout=5)


def main():
    with running(["acme", "rivet-co", "smelt"], 4) as cluster:
        top = cluster.folder
        authority, n0 = top / "authority", cluster.node_folder("n0")
        others = ("acme", "smelt")
        for peer in others:
            cluster.put_rules(peer, ".decl part(id: text).\n")
        peerlog("authority", "remove", authority, "--peer", "rivet-co")
        peerlog("member", "install", n0, authority / "directory.txt")
        if not eventually(lambda: all(metric(cluster, node, "peerlog_directory_serial") == 2 for node in cluster.nodes), 30):
            raise RuntimeError("the removal did not spread")
        peerlog("owner", "place", top / "new-owner", "rivet-co", "--primary", cluster.node_folder("n1"), "--replica", cluster.node_folder("n2"))
        place = peerlog("authority", "place", authority, top / "new-owner/placement.txt", must=False)
        if place.returncode != 0:
            print(place.stderr)
            return None
        peerlog("member", "install", n0, authority / "directory.txt")
        time.sleep(8)
        stop(cluster, "n0")  # Any new link will do, such as after a restart or a break in the network.
        cluster.start_node("n0")
        if not eventually(lambda: cluster.write("acme", add={"part": [["x"]]}), 40):
            print((cluster.node_folder("n1") / "node.log").read_text().splitlines()[-1])
            return f"40 s after its node restarted, acme takes no writes, and its primary is {status(cluster, 'acme')['state']}"


if __name__ == "__main__":
    try:
        bug = main()
    except Exception as problem:
        print(f"could not set the case up: {problem!r}")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok")
    sys.exit(1 if bug else 0)
