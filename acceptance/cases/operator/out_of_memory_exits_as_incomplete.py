#!/usr/bin/env python3
"""docs/command-line.md: exit code 3 means "incomplete: the rows are true", results go to standard output, and any other failure is 1.

The launcher gives every command -XX:+ExitOnOutOfMemoryError. So a command whose answer outgrows its heap exits with 3, and leaves the
JVM's message in the CSV file and nothing on standard error.
"""

import os
import subprocess
import sys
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
        cluster.write("acme", add={"part": [[f"PART-{i:06}"] for i in range(1000)]})
        small = os.environ | {"PEERLOG_JAVA_OPTS": os.environ.get("PEERLOG_JAVA_OPTS", "") + " -Xmx64m"}
        done = peerlog("query", "--cluster", cluster.folder, "--at", "acme", "--deadline", "60s", "?- part(A), part(B).", must=False, env=small)
        if done.returncode == 3 and "INCOMPLETE" not in done.stderr:
            return f"exit code 3, with {done.stdout[:100]!r} as the answer and {done.stderr!r} on standard error"


if __name__ == "__main__":
    try:
        bug = main()
    except Exception as problem:
        print(f"could not set the case up: {problem!r}")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok")
    sys.exit(1 if bug else 0)
