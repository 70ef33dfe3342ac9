#!/usr/bin/env python3
"""docs/configuration.md: times look "like 500ms or 30d", and "a bad value stops the node, with the file, the line and what to write instead".

`store.retention = 365` is taken for 365 ms. The node starts, and within seconds has dropped every past version for good, so that no
audit record can be verified even after the line is put right.
"""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import default_launcher, running


def peerlog(*arguments, must=True, timeout=120, **options):
    """Runs the command line. With `must`, a failure means that the case could not be set up."""
    done = subprocess.run([default_launcher(), *map(str, arguments)], capture_output=True, text=True, timeout=timeout, **options)
    if must and done.returncode != 0:
        raise RuntimeError(f"peerlog {' '.join(map(str, arguments))} gave {done.returncode}: {done.stderr}")
    return done


def standard_rules(cluster, *peers):
    rules = peerlog("rules", "standard").stdout
    for peer in peers:
        cluster.put_rules(peer, rules)


def main():
    with running(["acme"], 2) as cluster:
        standard_rules(cluster, "acme")
        cluster.write("acme", add={"part": [["SHIM"]]})
        record = cluster.folder / "record.json"
        peerlog("query", "--cluster", cluster.folder, "--at", "acme", "--form", "upstream", "SHIM", "--record", record)
        cluster.write("acme", add={"raw": [["SHIM"]]})

        def restart_with(value):
            cluster.down()
            for node in cluster.nodes:
                (cluster.node_folder(node) / "node.conf").write_text(f"store.retention = {value}\n")
            return peerlog("cluster", "up", cluster.folder, must=False).returncode == 0

        restart_with("365")
        time.sleep(5)
        if not restart_with("365d"):
            raise RuntimeError("the nodes did not start")
        done = peerlog("verify", record, "--cluster", cluster.folder, must=False)
        if done.returncode != 0:
            return "a record made a minute ago gives: " + done.stdout.strip().splitlines()[-1].strip()


if __name__ == "__main__":
    try:
        bug = main()
    except Exception as problem:
        print(f"could not set the case up: {problem!r}")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok")
    sys.exit(1 if bug else 0)
