#!/usr/bin/env python3
"""With the latest ca.pem, Python must not bring a token to a removed node. This is B201, for the Python client.

The primary renews its certificate after the authority's backup. The backup is restored as membership.md says, and the
peer is removed. In the control, nothing is restored. It needs a network of its own, for an address that is not loopback.
"""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from _clients import CONTROL, SMALL_HEAP, conclude, python_client, url_of
from cluster import Cluster
from common import await_serving
from common import peerlog as command

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "--net", sys.executable, "-B", *sys.argv, "--inside"])
peerlog = python_client()
HOST = "192.0.2.1"


def remove_acme(cluster, top):
    authority, name = cluster.folder / "authority", cluster.peers["acme"]["primary"]
    node, staying = cluster.node_folder(name), cluster.node_folder(cluster.peers["acme"]["replica"])
    shutil.copytree(authority, top / "backup")
    command("member", "request", node)
    command("authority", "admit", authority, node / "request.pem")
    command("member", "install", node, authority / "directory.txt", authority / "issued" / f"{name}.pem")
    if not CONTROL:
        shutil.rmtree(authority)
        shutil.copytree(top / "backup", authority)
        shutil.copy(staying / "directory.txt", authority)
    # A renewal leaves the directory as it is, so the restored folder asks for this word.
    print(command("authority", "remove", authority, "--peer", "acme", "--directory-is-latest").stdout)
    return authority / "ca.pem"


def case():
    subprocess.run(f"ip link set lo up && ip address add {HOST}/32 dev lo", shell=True, check=True)
    with tempfile.TemporaryDirectory() as scratch:
        top = Path(scratch)
        (top / "peers.txt").write_text("acme\nsmelt\n")
        (top / "f.csv").write_text("k\nsecret\n")
        command("cluster", "init", top / "c", "--peers", top / "peers.txt", "--hosts", ",".join([HOST] * 3))
        cluster = Cluster(top / "c", java_options=SMALL_HEAP)
        try:
            cluster.up()
            cluster.put_rules("acme", ".decl f(k: text).")
            ca = remove_acme(cluster, top)
            await_serving(cluster, 30)
            url, token = url_of(cluster, "acme"), cluster.peers["acme"]["owner_token"]
            done = command(
                "load", top / "f.csv", "--at", "acme", "--url", url, "--token", token, "--ca", ca, must=False
            )
            if "no trusted TLS connection" not in done.stderr:
                raise RuntimeError(f"the command line does not refuse the node: {done}")
            try:
                outcome = peerlog.connect("acme", url=url, token=token, ca=ca).load(top / "f.csv")
            except peerlog.PeerlogError as failure:
                outcome = failure
            print(f"The command line refuses the node. Expected Python to; got {outcome!r}")
            return (
                None
                if isinstance(outcome, peerlog.UnavailableError)
                else "the removed node got the whole token, and the rows"
            )
        finally:
            cluster.down()


conclude(case)
