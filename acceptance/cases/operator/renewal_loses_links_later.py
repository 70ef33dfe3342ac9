#!/usr/bin/env python3
"""docs/membership.md, of a renewal: "No link is lost." Needs `faketime`, to issue a certificate that soon expires.

A link goes on being judged by the certificate that it began with. So when that one expires, the renewed node's links are all closed at the
next review, and the writes under way get 503. Reviews come every ten minutes; here a new directory brings one on.
"""

import os
import shutil
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import default_launcher, running
from common import eventually, peerlog


def metric(cluster, node, name):
    text = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(cluster.nodes[node]["url"] + "/metrics", timeout=5).read().decode()
    return sum(float(line.split()[-1]) for line in text.splitlines() if line.startswith(name))


def main():
    if not shutil.which("faketime"):
        raise RuntimeError("this needs faketime")
    with running(["acme"], 2) as cluster:
        top, n0 = cluster.folder, cluster.node_folder("n0")
        authority = top / "authority"
        peerlog("member", "request", n0)
        subprocess.run(["faketime", "-f", f"-{86400 - 60}s", default_launcher(), "authority", "admit", authority, "--days", "1", n0 / "request.pem"],
                       env=os.environ | {"FAKETIME_DONT_FAKE_MONOTONIC": "1"}, check=True, capture_output=True, timeout=60)
        expiry = time.monotonic() + 60
        peerlog("member", "install", n0, authority / "issued/n0.pem")
        cluster.down()
        cluster.up()
        peerlog("authority", "admit", authority, n0 / "request.pem")
        peerlog("member", "install", n0, authority / "issued/n0.pem")
        if not eventually(lambda: metric(cluster, "n0", "peerlog_certificate_expiry_seconds") > 1e6, 10) or time.monotonic() > expiry - 10:
            raise RuntimeError("the renewal came too late")
        before = metric(cluster, "n1", "peerlog_links_losses_total")
        time.sleep(expiry + 2 - time.monotonic())
        peerlog("authority", "rotate", authority)
        peerlog("member", "install", n0, authority / "directory.txt")
        time.sleep(5)
        if lost := metric(cluster, "n1", "peerlog_links_losses_total") - before:
            why = [line for line in (cluster.node_folder("n1") / "node.log").read_text().splitlines() if "expired" in line]
            return f"{lost:.0f} links to a node that had renewed in time were lost: {why[-1:]}"


if __name__ == "__main__":
    try:
        bug = main()
    except Exception as problem:
        print(f"could not set the case up: {problem!r}")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok")
    sys.exit(1 if bug else 0)
