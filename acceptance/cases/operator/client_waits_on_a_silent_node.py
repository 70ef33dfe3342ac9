#!/usr/bin/env python3
"""docs/command-line.md: with both addresses known, "a query moves to the second if the first is down, stops responding or is still catching up".

A plain query does so in 3 s. With --form it waits 60 s, whatever its --deadline. And `backup` waits without end for a node that
falls silent in mid-file, as one that loses power does.
"""

import contextlib
import signal
import socket
import subprocess
import sys
import threading
import time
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


def standard_rules(cluster, *peers):
    rules = peerlog("rules", "standard").stdout
    for peer in peers:
        cluster.put_rules(peer, rules)


def falls_silent(port, after_bytes):
    """A port that relays to another, until so many bytes have come back. From then on it says nothing, and closes nothing."""
    listener, held, left = socket.create_server(("127.0.0.1", 0)), [], [after_bytes]

    def pump(source, sink, counted):
        with contextlib.suppress(OSError):
            while (data := source.recv(4096)) and left[0] > 0:
                left[0] -= counted * len(data)
                sink.sendall(data)

    def accept():
        while True:
            client, node = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
            held.extend((client, node))
            for way in ((client, node, 0), (node, client, 1)):
                threading.Thread(target=pump, args=way, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return listener.getsockname()[1]


def main():
    with running(["acme"], 2) as cluster:
        standard_rules(cluster, "acme")
        cluster.load_csv("acme", "part", ("id\n" + "".join(f"P-{i * 7919 % 1000003}\n" for i in range(20_000))).encode())
        relay = falls_silent(int(cluster.nodes["n0"]["url"].rsplit(":", 1)[1]), 50_000)
        backup = subprocess.Popen([default_launcher(), "backup", cluster.folder / "acme.zip", "--at", "acme", "--token", cluster.peers["acme"]["owner_token"],
                                   "--url", f"http://127.0.0.1:{relay},{cluster.nodes['n1']['url']}"], stdout=subprocess.DEVNULL)
        began, wrong = time.monotonic(), []
        try:
            time.sleep(8)
            cluster.signal("n0", signal.SIGSTOP)
            start = time.monotonic()
            peerlog("query", "--cluster", cluster.folder, "--at", "acme", "--deadline", "10s", "--form", "upstream", "P-0", must=False)
            if (took := time.monotonic() - start) > 25:
                wrong.append(f"a form with a deadline of 10 s took {took:.0f} s to reach the other copy")
            if not eventually(lambda: backup.poll() is not None, 100 - (time.monotonic() - began)) and backup.poll() is None:
                wrong.append("`backup` is still waiting after 100 s")
        finally:
            backup.terminate()
            cluster.signal("n0", signal.SIGCONT)
        return "; ".join(wrong)


if __name__ == "__main__":
    try:
        bug = main()
    except Exception as problem:
        print(f"could not set the case up: {problem!r}")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok")
    sys.exit(1 if bug else 0)
