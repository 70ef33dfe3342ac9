#!/usr/bin/env python3
"""docs/promises.md, FRESH: an answer holds every write that was acknowledged before it was asked for, at either copy.

No node fails here, and no link. The replica is moved as docs/membership.md says. The primary pairs with the new replica as soon as those two have
the directory, while the former replica, which hears up to half a second later, still says that it is serving. In between, it gives
complete answers that lack acknowledged writes. The order in which nodes hear is chance, so the move is made up to 30 times.
"""

import contextlib
import json
import os
import shutil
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
        cluster.put_rules("acme", ".decl recalled(n: int).\n.export recalled.\n")
        top, port = cluster.folder, free_ports(2)
        authority = top / "authority"
        peerlog("member", "request", top / "n2", "--name", "n2", "--host", "127.0.0.1", "--port", port, "--peers", "acme")
        peerlog("authority", "admit", authority, top / "n2/request.pem")
        peerlog("member", "install", top / "n2", authority / "ca.pem", authority / "directory.txt", authority / "issued/n2.pem")
        add_node(cluster, "n2", top / "n2", port)
        cluster.start_node("n2")
        if not eventually(lambda: metric(cluster, "n0", "peerlog_directory_serial") == 2, 60):
            raise RuntimeError("n2 did not join")
        old, new, number = "n1", "n2", 0
        for move in range(1, 31):
            cluster.peers["acme"]["former"] = old
            peerlog("owner", "place", top / "owners/acme", "acme", "--primary", cluster.node_folder("n0"), "--replica", cluster.node_folder(new))
            peerlog("authority", "place", authority, top / "owners/acme/placement.txt")
            peerlog("member", "install", cluster.node_folder(new), authority / "directory.txt")
            end = time.monotonic() + 30
            while True:
                if time.monotonic() > end:
                    raise RuntimeError(f"{old} never gave its copy up")
                number += 1
                try:
                    version = cluster.write("acme", add={"recalled": [[number]]})
                    answer = cluster.query("acme", f"?- recalled({number}).", copy="former", deadline_ms=2000)
                except Refused as refusal:
                    if refusal.status == 404:
                        break
                    continue
                finally:
                    time.sleep(0.02)
                if answer.status == "complete" and not answer.rows:
                    return (f"at move {move}, recalled({number}) was acknowledged as version {version}; {old} then said that it is false:"
                            f" {answer.status}, at {answer.versions}")
            if not eventually(lambda: cluster.write("acme"), 30):
                raise RuntimeError(f"{new} took no write")
            shutil.rmtree(cluster.node_folder(old) / "data/peers/acme")
            old, new = new, old


if __name__ == "__main__":
    try:
        bug = main()
    except Exception as problem:
        print(f"could not set the case up: {problem!r}")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok")
    sys.exit(1 if bug else 0)
