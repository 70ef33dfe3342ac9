#!/usr/bin/env python3
"""docs/membership.md gives the safe order for putting another peer on a node, but nothing enforces its last step.

The administrator admits the node's request, and runs `place` before the node has installed the new certificate.
Every other node then refuses it, and its two other peers take no writes until it has.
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
    with running(["acme", "rivet-co"], 3) as cluster:
        for peer in cluster.peers:
            cluster.put_rules(peer, ".decl part(id: text).\n")
        top, port = cluster.folder, free_ports(2)
        authority, n1 = top / "authority", cluster.node_folder("n1")
        peerlog("member", "request", top / "new", "--name", "smelt-a", "--host", "127.0.0.1", "--port", port, "--peers", "smelt")
        peerlog("member", "request", n1, "--peers", "acme,rivet-co,smelt")
        peerlog("owner", "place", top / "smelt-owner", "smelt", "--primary", top / "new", "--replica", n1)
        peerlog("authority", "admit", authority, top / "new/request.pem", n1 / "request.pem")
        admit = peerlog("authority", "place", authority, top / "smelt-owner/placement.txt", must=False)
        if admit.returncode != 0:
            print(admit.stderr)
            return None
        peerlog("member", "install", top / "new", authority / "ca.pem", authority / "directory.txt", authority / "issued/smelt-a.pem")
        add_node(cluster, "smelt-a", top / "new", port)
        cluster.start_node("smelt-a")
        if not eventually(lambda: all(metric(cluster, node, "peerlog_directory_serial") > 1 for node in ("n0", "n2")), 60):
            raise RuntimeError("the new directory did not spread")
        time.sleep(3)
        blocked = [peer for peer in cluster.peers if not eventually(lambda: cluster.write(peer, add={"part": [["x"]]}), 10)]
        if blocked:
            code = peerlog("cluster", "status", top, must=False).returncode
            print((n1 / "node.log").read_text().splitlines()[-1])
            return f"after smelt joined, {blocked} get 503 for every write, and `cluster status` exits with {code}"


if __name__ == "__main__":
    try:
        bug = main()
    except Exception as problem:
        print(f"could not set the case up: {problem!r}")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok")
    sys.exit(1 if bug else 0)
