#!/usr/bin/env python3
"""docs/promises.md: "An old disk does not bring back a revoked token." docs/http-api.md: 200 "means that both copies have it on disk".

acme's primary moves from n0 to n2, and `data/peers/acme` is deleted at n0, as docs/membership.md says. Eve's owner's token is then revoked.
Later the primary goes back to n0, and n2 becomes the replica. n0 goes on from the list that it had when it left, and ignores n2's.
So Eve can write again.
"""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import time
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


def main():
    with running(["acme"], 2) as cluster:
        cluster.put_rules("acme", ".decl part(id: text).\n")
        eve = cluster.call("acme", "POST", "/tokens", json.dumps({"name": "eve", "role": "owner"}).encode())
        top, port = cluster.folder, free_ports(2)
        authority = top / "authority"
        peerlog("member", "request", top / "n2", "--name", "n2", "--host", "127.0.0.1", "--port", port, "--peers", "acme")
        peerlog("authority", "admit", authority, top / "n2/request.pem")
        peerlog("member", "install", top / "n2", authority / "ca.pem", authority / "directory.txt", authority / "issued/n2.pem")
        add_node(cluster, "n2", top / "n2", port)
        cluster.start_node("n2")

        def place(primary, replica):
            """False if a command refuses the step."""
            if (peerlog("owner", "place", top / "owners/acme", "acme", "--primary", cluster.node_folder(primary),
                        "--replica", cluster.node_folder(replica), must=False).returncode
                    or peerlog("authority", "place", authority, top / "owners/acme/placement.txt", must=False).returncode):
                return False
            peerlog("member", "install", cluster.node_folder("n1"), authority / "directory.txt")
            cluster.peers["acme"].update(primary=primary, replica=replica)
            if not eventually(lambda: cluster.write("acme"), 60):
                raise RuntimeError(f"{primary} took no write")
            return True

        if not place("n2", "n1"):
            raise RuntimeError("the primary could not be moved")
        time.sleep(2)
        shutil.rmtree(cluster.node_folder("n0") / "data/peers/acme")
        cluster.call("acme", "DELETE", f"/tokens/{eve['id']}")
        if not place("n0", "n2"):
            return None
        time.sleep(3)
        with contextlib.suppress(Refused):
            reply = cluster.call("acme", "POST", "/facts", b'{"add": {"part": [["FORGED"]]}}', token=eve["token"])
            return f"an owner's token whose revocation got 200 has written version {reply['version']}"


if __name__ == "__main__":
    try:
        bug = main()
    except Exception as problem:
        print(f"could not set the case up: {problem!r}")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok")
    sys.exit(1 if bug else 0)
