#!/usr/bin/env python3
"""A complete answer must hold every write that was acknowledged before the query was sent.

The steps are those of "replace a machine" in docs/membership.md, which does not say to stop the old one: "the old machine is refused
from then on". The old node is refused, and is told why, but goes on serving its copy. So an auditor who still has its address
gets a complete audit that passes a part whose certificate has been revoked, with a token that has been revoked too.
"""

import contextlib
import json
import os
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


def standard_rules(cluster, *peers):
    rules = peerlog("rules", "standard").stdout
    for peer in peers:
        cluster.put_rules(peer, rules)


def main():
    with running(["acme"], 2) as cluster:
        standard_rules(cluster, "acme")
        cluster.write("acme", add={"part": [["SHIM"]], "raw": [["SHIM"]], "certificate": [["SHIM", "AS9100", "2099-01-01"]]})
        dana = cluster.call("acme", "POST", "/tokens", json.dumps({"name": "dana", "role": "auditor"}).encode())
        top, port = cluster.folder, free_ports(2)
        authority, old_url = top / "authority", cluster.nodes["n0"]["url"]
        peerlog("member", "request", top / "new-n0", "--name", "n0", "--host", "127.0.0.1", "--port", port, "--peers", "acme")
        peerlog("owner", "place", top / "owners/acme", "acme", "--primary", top / "new-n0", "--replica", cluster.node_folder("n1"))
        peerlog("authority", "admit", authority, "--replace", top / "new-n0/request.pem", top / "owners/acme/placement.txt")
        peerlog("member", "install", top / "new-n0", authority / "ca.pem", authority / "directory.txt", authority / "issued/n0.pem")
        add_node(cluster, "new-n0", top / "new-n0", port)
        cluster.start_node("new-n0")
        cluster.peers["acme"]["primary"] = "new-n0"
        revoked_at = eventually(lambda: cluster.write("acme", add={"revoked": [["SHIM", "AS9100", "2020-01-01"]]}), 60)
        if not revoked_at:
            raise RuntimeError("the new machine took no write")
        cluster.call("acme", "DELETE", f"/tokens/{dana['id']}")
        time.sleep(15)
        audit = peerlog("query", "--url", f"{old_url},{cluster.nodes['n1']['url']}", "--at", "acme", "--token", dana["token"],
                        "--format", "json", "--form", "upstream", "SHIM", must=False)
        print("".join(line for line in open(cluster.node_folder("n0") / "node.log") if "directory" in line)[-400:])
        if audit.returncode == 0:
            answer = json.loads(audit.stdout)
            if answer["versions"]["acme"] < revoked_at:
                return (f"15 s after version {revoked_at} revoked SHIM's certificate, the replaced machine answers a revoked token:"
                        f" {answer['status']}, at {answer['versions']}, {answer['rows']}")


if __name__ == "__main__":
    try:
        bug = main()
    except Exception as problem:
        print(f"could not set the case up: {problem!r}")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok")
    sys.exit(1 if bug else 0)
