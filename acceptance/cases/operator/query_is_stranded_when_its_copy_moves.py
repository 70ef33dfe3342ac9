#!/usr/bin/env python3
"""docs/http-api.md: "If the copy that you asked stops serving meanwhile, you get 503 or a stream with no verdict: ask the other copy."
docs/membership.md, of a move: "The other copy answers queries meanwhile".

A query is under way at n0 when acme's copy is moved from there. It is retried at n0 until its deadline, although every peer is in reach again
long before, and then ends incomplete. So the client never turns to the other copy. (Pausing smelt only keeps the query under way.)
"""

import contextlib
import signal
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster import Refused, default_launcher, running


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


def metric(cluster, node, name):
    text = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(cluster.nodes[node]["url"] + "/metrics", timeout=5).read().decode()
    return sum(float(line.split()[-1]) for line in text.splitlines() if line.startswith(name))


def main():
    with running(["acme", "rivet-co", "smelt"], 5) as cluster:
        top, n1, n4 = cluster.folder, cluster.node_folder("n1"), cluster.node_folder("n4")
        authority = top / "authority"
        for peer in ("acme", "smelt"):
            cluster.put_rules(peer, '.export part.\npart("ROD").\n')
        peerlog("member", "request", n4, "--peers", "acme")
        peerlog("authority", "admit", authority, n4 / "request.pem")
        peerlog("member", "install", n4, authority / "issued/n4.pem")
        peerlog("owner", "place", top / "owners/acme", "acme", "--primary", n4, "--replica", n1)
        peerlog("authority", "place", authority, top / "owners/acme/placement.txt")
        for node in ("n2", "n3"):
            cluster.signal(node, signal.SIGSTOP)
        try:
            query = subprocess.Popen([default_launcher(), "query", "--cluster", top, "--at", "acme", "--deadline", "45s", "?- part(P), part@smelt(P)."],
                                     stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
            began = time.monotonic()
            if "Waiting for smelt" not in query.stderr.readline():
                raise RuntimeError("the query did not wait")
            peerlog("member", "install", n1, authority / "directory.txt")
            if not eventually(lambda: metric(cluster, "n0", "peerlog_directory_serial") == 2, 15):
                raise RuntimeError("n0 did not hear of the move")
        finally:
            for node in ("n2", "n3"):
                cluster.signal(node, signal.SIGCONT)
        if cluster.query("acme", "?- part(P), part@smelt(P).", copy="replica").status != "complete":
            raise RuntimeError("the other copy does not answer")
        mended = time.monotonic() - began
        errors = query.communicate(timeout=90)[1]
        if query.returncode != 0:
            return (f"the other copy could answer after {mended:.0f} s, but the query exits with {query.returncode} after {time.monotonic() - began:.0f} s:"
                    f" {errors.splitlines()[-1].strip()}")


if __name__ == "__main__":
    try:
        bug = main()
    except Exception as problem:
        print(f"could not set the case up: {problem!r}")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok")
    sys.exit(1 if bug else 0)
