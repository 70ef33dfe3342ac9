#!/usr/bin/env python3
"""SECURITY.md: "A removed member stays out."

smelt replaces a machine as "A machine is lost for good" in docs/runbook.md says, and is later removed as "Removing" in
docs/membership.md says. Neither step takes its former node out of the directory or revokes its certificate, which names smelt.
So whoever has that machine starts it, and is a member: the others link to it, and send it each new directory.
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
        top, port = cluster.folder, free_ports(6)
        authority = top / "authority"
        for i, name in enumerate(("smelt-a", "smelt-b", "smelt-c")):
            peerlog("member", "request", top / name, "--name", name, "--host", "127.0.0.1", "--port", port + 2 * i, "--peers", "smelt")
        placement = top / "smelt-owner/placement.txt"
        peerlog("owner", "place", top / "smelt-owner", "smelt", "--primary", top / "smelt-a", "--replica", top / "smelt-b")
        peerlog("authority", "admit", authority, top / "smelt-a/request.pem", top / "smelt-b/request.pem", placement)
        peerlog("member", "install", top / "smelt-b", authority / "ca.pem", authority / "directory.txt", authority / "issued/smelt-b.pem")

        peerlog("owner", "place", top / "smelt-owner", "smelt", "--primary", top / "smelt-a", "--replica", top / "smelt-c")
        peerlog("authority", "admit", authority, top / "smelt-c/request.pem", placement)
        print(peerlog("authority", "remove", authority, "--peer", "smelt").stdout)
        if " smelt-b " not in (authority / "directory.txt").read_text():
            return None
        peerlog("member", "install", cluster.node_folder("n0"), authority / "directory.txt")
        serial = int((authority / "directory.txt").read_text().splitlines()[1].split()[1])
        if not eventually(lambda: all(metric(cluster, node, "peerlog_directory_serial") == serial for node in ("n0", "n1")), 30):
            raise RuntimeError("the removal did not spread")

        add_node(cluster, "smelt-b", top / "smelt-b", port + 2)
        cluster.start_node("smelt-b")
        if not eventually(lambda: (top / "smelt-b/pid").exists(), 60):
            raise RuntimeError("the former node did not start")
        if eventually(lambda: metric(cluster, "smelt-b", "peerlog_directory_serial") == serial, 15):
            return (f"after smelt was removed, its former node linked to acme's and was sent directory {serial};"
                    f" links refused there: {metric(cluster, 'n0', 'peerlog_links_refusals_total'):.0f}")


if __name__ == "__main__":
    try:
        bug = main()
    except Exception as problem:
        print(f"could not set the case up: {problem!r}")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok")
    sys.exit(1 if bug else 0)
