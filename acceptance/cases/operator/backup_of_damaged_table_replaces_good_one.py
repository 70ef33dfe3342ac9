#!/usr/bin/env python3
"""`peerlog backup`: "An earlier file is replaced only by a whole backup." docs/runbook.md: "The file holds every write acknowledged
before the command began."

A table of the primary rots after its last check (they come once a day). `backup` copies it unread, says "Saved", exits with 0 and
replaces yesterday's good file. `restore` refuses the new one.
"""

import shutil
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


def main():
    with running(["acme"], 2) as cluster:
        cluster.put_rules("acme", ".decl part(id: text).\n")
        cluster.load_csv("acme", "part", ("id\n" + "".join(f"P-{i * 7919 % 1000003}\n" for i in range(50_000))).encode())
        backup = cluster.folder / "acme.zip"
        command = ("backup", "--cluster", cluster.folder, "--at", "acme", backup)
        peerlog(*command)
        time.sleep(5)  # For any merging of tables to end.
        table = max((cluster.node_folder("n0") / "data/peers/acme").rglob("*.sst"), key=lambda file: file.stat().st_size)
        with open(table, "r+b") as file:
            file.seek(table.stat().st_size // 3)
            byte = file.read(1)
            file.seek(-1, 1)
            file.write(bytes([byte[0] ^ 1]))
        second = peerlog(*command, must=False)
        print(second.stdout, second.stderr)
        cluster.down()
        for node in cluster.nodes:
            shutil.rmtree(cluster.node_folder(node) / "data")
        restore = peerlog("restore", backup, cluster.node_folder("n0"), must=False)
        if restore.returncode != 0:
            return f"`backup` exited with {second.returncode}, and the only backup that is left gives: {restore.stderr.strip()}"


if __name__ == "__main__":
    try:
        bug = main()
    except Exception as problem:
        print(f"could not set the case up: {problem!r}")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok")
    sys.exit(1 if bug else 0)
