#!/usr/bin/env python3
"""docs/membership.md: "A primary with a new key takes over the tokens that the former one made." docs/runbook.md, of a lost machine:
"The surviving copy serves throughout, and either role may move."

The replica's machine is lost, and the owner makes the new machine the primary and the survivor the replica, without --drop-tokens.
The new primary starts with no tokens, and the survivor replaces its own list with that empty one. Every token is gone from both disks.
"""

import contextlib
import json
import os
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import Refused, default_launcher, free_ports, running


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


def metric(cluster, node, name):
    text = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(cluster.nodes[node]["url"] + "/metrics", timeout=5).read().decode()
    return sum(float(line.split()[-1]) for line in text.splitlines() if line.startswith(name))


def main():
    with running(["acme"], 2) as cluster:
        cluster.put_rules("acme", ".decl part(id: text).\n.export part.\n")
        dana = cluster.call("acme", "POST", "/tokens", json.dumps({"name": "dana", "role": "auditor"}).encode())["token"]
        cluster.signal("n1")
        top, port = cluster.folder, free_ports(2)
        authority = top / "authority"
        peerlog("member", "request", top / "n2", "--name", "n2", "--host", "127.0.0.1", "--port", port, "--peers", "acme")
        place = peerlog("owner", "place", top / "owners/acme", "acme", "--primary", top / "n2", "--replica", cluster.node_folder("n0"), must=False)
        admit = peerlog("authority", "admit", authority, top / "n2/request.pem", top / "owners/acme/placement.txt", must=False)
        if place.returncode or admit.returncode:
            print(place.stderr, admit.stderr)
            return None
        peerlog("member", "install", top / "n2", authority / "ca.pem", authority / "directory.txt", authority / "issued/n2.pem")
        add_node(cluster, "n2", top / "n2", port)
        cluster.start_node("n2")
        cluster.peers["acme"].update(primary="n2", replica="n0")
        if not eventually(lambda: metric(cluster, "n2", "peerlog_copy_paired") == 1, 60):
            raise RuntimeError("the two copies did not meet")
        time.sleep(5)
        refused = []
        for who, token in (("dana", dana), ("the owner", "owner")):
            for copy in ("primary", "replica"):
                try:
                    cluster.query("acme", "?- part(P).", copy=copy, token=token)
                except Refused as refusal:
                    refused.append(f"{who} at the {copy}: {refusal.status}")
        if refused:
            return f"tokens that were confirmed on both copies are gone: {refused}"


if __name__ == "__main__":
    try:
        bug = main()
    except Exception as problem:
        print(f"could not set the case up: {problem!r}")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok")
    sys.exit(1 if bug else 0)
