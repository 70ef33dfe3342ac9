#!/usr/bin/env python3
"""docs/membership.md: "a change needs no restart", and after `member install` "a running node notices within a second or so".

A member is removed and then admitted again, with its nodes still running. They now have new numbers, but each keeps the one that it started
with. So `member install` succeeds, and both nodes drop their copies and answer 404, with no warning, until they are restarted.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import Refused, running
from common import eventually, peerlog


def status(cluster, peer, copy="primary"):
    return cluster.call(peer, "GET", "/status", copy=copy, timeout=5)


def main():
    with running(["acme"], 2) as cluster:
        cluster.put_rules("acme", ".decl part(id: text).\n")
        authority, folders = cluster.folder / "authority", [cluster.node_folder(node) for node in cluster.nodes]
        peerlog("authority", "remove", authority, "--peer", "acme")
        for folder in folders:
            peerlog("member", "request", folder)
        peerlog("authority", "admit", authority, *(folder / "request.pem" for folder in folders), cluster.folder / "owners/acme/placement.txt")
        for folder in folders:
            done = peerlog("member", "install", folder, authority / "directory.txt", authority / f"issued/{folder.name}.pem", must=False)
            if done.returncode != 0 or "restart" in (done.stdout + done.stderr).lower():
                return None
        time.sleep(3)
        if not eventually(lambda: cluster.write("acme"), 20):
            try:
                return f"20 s after both installations, acme takes no writes: {status(cluster, 'acme')}"
            except Refused as refusal:
                return f"20 s after both installations, acme's primary answers {refusal}".strip()


if __name__ == "__main__":
    try:
        bug = main()
    except Exception as problem:
        print(f"could not set the case up: {problem!r}")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok")
    sys.exit(1 if bug else 0)
