#!/usr/bin/env python3
"""A node is restarted, and then asked for one audit.

Should: a rolling restart gives no incomplete answer (P45). On busy cores, a first query that must load the engine can
miss a deadline of a second. This counts the classes that it loads, since its time depends on the machine.
The control counts those of the second audit.
"""

import json
import signal
import sys
import time

from cluster import Cluster, Refused, alive, running

ENGINE = tuple(f"org.peerlog.{package}." for package in ("engine", "plan", "form", "language"))
MOST_CLASSES = 100


def is_serving(cluster: Cluster) -> bool:
    try:
        return cluster.call("a", "GET", "/status")["state"] == "serving" and bool(cluster.call("a", "GET", "/forms"))
    except (OSError, Refused):
        return False


def audit(cluster: Cluster) -> None:
    body = json.dumps({"form": "upstream", "parameters": {"part": "P"}}).encode()
    with cluster.request("a", "POST", "/query", body) as response:
        if json.loads(response.readlines()[-1])["status"] != "complete":
            sys.exit(2)


with running(["a"], 2, "-Xmx256m") as cluster:
    cluster.put_rules("a", cluster.command("rules", "standard").stdout)
    cluster.write("a", add={"part": [["P"]]})
    node, log = cluster.peers["a"]["primary"], cluster.folder / "classes.txt"
    pid = cluster.pid(node)
    cluster.signal(node, signal.SIGTERM)
    while alive(pid):
        time.sleep(0.1)
    cluster.java_options += f" -Xshare:off -Xlog:class+load:file={log}:none"  # A trained cache would hide the count.
    restarted = cluster.start_node(node)
    while not is_serving(cluster):
        if restarted.returncode is not None:
            sys.exit(2)
        time.sleep(0.2)
    if "--control" in sys.argv:
        audit(cluster)
    before = len(log.read_text().splitlines())
    audit(cluster)
    loaded = sum(line.startswith(ENGINE) for line in log.read_text().splitlines()[before:])
print(f"the audit loaded {loaded} of the engine's classes")
sys.exit(1 if loaded > MOST_CLASSES else 0)
