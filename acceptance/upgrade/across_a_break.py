#!/usr/bin/env python3
"""Follows the manual's steps for upgrading from a build that shares no wire version with this one."""

import argparse
import os
import subprocess
import tempfile
from pathlib import Path

from small_cluster import FIRST, PEERS, eventually, run, small_cluster

ROOT = Path(__file__).resolve().parents[2]
NEW = os.environ.get("PEERLOG", ROOT / "peerlog")


def check_that_stragglers_are_named(cluster, old):
    """Smelt and forge each have a copy on n2, which is started with the old build."""
    command = [str(old), "node", str(cluster.folder / "nodes/n2")]
    others = [[str(NEW), "node", str(cluster.folder / "nodes" / node)] for node in ("n0", "n1")]
    environment = os.environ | {"PEERLOG_NO_TRAINING": "1", "PEERLOG_JAVA_OPTS": "-Xmx300m"}
    nodes = [subprocess.Popen(each, env=environment, stderr=subprocess.DEVNULL) for each in (command, *others)]
    try:
        eventually(lambda: "node n2 must be upgraded" in str(cluster.call("smelt", "GET /status")[0]["warnings"]))
        question = {"query": "?- heavy@smelt(I).", "deadline_ms": 3000}
        verdict = eventually(lambda: cluster.call("acme", "POST /query", question))[-1]
        assert [each["peer"] for each in verdict["missing"]] == ["smelt"], verdict
        assert "node n2 must be upgraded" in verdict["missing"][0]["detail"], verdict
        print(verdict["missing"])
    finally:
        for node in nodes:
            node.terminate()
        for node in nodes:
            node.wait()


def cross(old, base_port):
    with small_cluster(old, base_port) as cluster:
        at_acme = ["--cluster", cluster.folder, "--at", "acme"]
        query = ["query", *at_acme, "--format", "csv", "?- heavy@smelt(I)."]
        before = cluster.history("primary")
        token = cluster.call("acme", "POST /tokens", {"name": "dana", "role": "auditor"})[0]["token"]
        assert run(NEW, *query).stdout.split() == ["I", "b"], "this build's client asks the old nodes"

        run(old, "backup", *at_acme, cluster.folder / "acme.zip")
        run(old, "cluster", "down", cluster.folder)
        check_that_stragglers_are_named(cluster, old)
        run(NEW, "cluster", "up", cluster.folder)

        assert cluster.history("primary") == cluster.history("replica") == before
        assert cluster.call("acme", "GET /status", token=token)[0]["version"] == 4
        assert run(old, *query).stdout.split() == ["I", "b"], "the old client asks this build's nodes"
        for peer in PEERS:
            assert cluster.call(peer, "POST /facts", {"add": {"item": FIRST}}) == [{"version": 5}]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", help="the old build's launcher, or a commit to build")
    parser.add_argument("--base-port", default=7400)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="peerlog-old-") as sources:
        old = Path(options.old)
        if not old.is_file():
            archive = subprocess.run(["git", "-C", ROOT, "archive", options.old], stdout=subprocess.PIPE, check=True)
            subprocess.run(["tar", "x", "-C", sources], input=archive.stdout, check=True)
            old = Path(sources) / "peerlog"
            subprocess.run([old, "--version"], env=os.environ | {"PEERLOG_NO_BUILD": ""}, check=True)  # Builds it.
        cross(old, options.base_port)
    print(f"Every version came over from {options.old}.")


if __name__ == "__main__":
    main()
