"""A cluster of three peers with a few versions each, run by any build's launcher."""

import contextlib
import json
import os
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

PEERS = ["acme", "smelt", "forge"]  # Peer i is on nodes i and i + 1.
RULES = """.decl item(id: text, note: text, count: int, weight: decimal, day: date).
.index item(note).
.export item, heavy.
heavy(I) :- item(I, _, _, W, _), W > 1.
"""
REMOVED = ["a", "short", 1, "0.5", "2027-01-04"]
FIRST = [REMOVED, ["b", 'é, "q"', -2, "2.25", "1999-12-31"], ["L" * 300, "long", 3, "1", "2027-01-05"]]
MANY = [["many", "n" * 280 + str(i), i, "0", "2027-01-06"] for i in range(400)]  # Too many for one bucket.
FACTS_BY_VERSION = {1: 0, 2: 3, 3: 403, 4: 402}


def run(launcher, *arguments, check=True):
    environment = os.environ | {"PEERLOG_NO_TRAINING": "1", "PEERLOG_JAVA_OPTS": "-Xmx300m"}
    command = [str(each) for each in (launcher, *arguments)]
    done = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
    assert not (check and done.returncode), f"{command}: {done.stdout}{done.stderr}"
    return done


def eventually(look):
    give_up = time.monotonic() + 60
    while time.monotonic() < give_up:
        with contextlib.suppress(OSError):
            if found := look():
                return found
        time.sleep(0.2)
    raise AssertionError("it did not happen within a minute")


class SmallCluster:
    def __init__(self, folder):
        self.folder = folder
        self.layout = json.loads((folder / "cluster.json").read_text())

    def call(self, peer, request, body=None, copy="primary", token=None):
        method, path = request.split()
        place = self.layout["peers"][peer]
        url = f"{self.layout['nodes'][place[copy]]['url']}/v1/peers/{peer}{path}"
        data = body and (body if isinstance(body, str) else json.dumps(body)).encode()
        headers = {"Authorization": f"Bearer {token or place['owner_token']}"}
        with urllib.request.urlopen(urllib.request.Request(url, data, headers, method=method), timeout=60) as reply:
            return [json.loads(line) for line in reply]

    def fill(self):
        for peer in PEERS:
            self.call(peer, "PUT /rules", RULES)
            for change in ({"add": {"item": FIRST}}, {"add": {"item": MANY}}, {"remove": {"item": [REMOVED]}}):
                self.call(peer, "POST /facts", change)

    def items(self, peer, version, copy):
        """Asked at acme, so that the other peers log a disclosure."""
        question = {"query": f"?- item@{peer}(I, N, C, W, D).", "as_of": {peer: version}}
        lines = self.call("acme", "POST /query", question, copy)
        assert lines[-1]["status"] == "complete", lines[-1]
        return sorted(json.dumps(row) for line in lines[:-1] for row in line.get("rows", []))

    def history(self, copy):
        found = {(peer, version): self.items(peer, version, copy) for peer in PEERS for version in FACTS_BY_VERSION}
        assert all(len(rows) == FACTS_BY_VERSION[version] for (_, version), rows in found.items())
        return found


@contextlib.contextmanager
def small_cluster(launcher, base_port):
    with tempfile.TemporaryDirectory(prefix="peerlog-") as scratch:
        folder, peers = Path(scratch) / "cluster", Path(scratch) / "peers.txt"
        peers.write_text("\n".join(PEERS) + "\n")
        run(launcher, "cluster", "init", folder, "--peers", peers, "--base-port", base_port)
        for node in folder.glob("nodes/*"):
            run(launcher, "upgrade", node, "--confirm", check=False)  # Builds before 0.2.0 have no such command.
        try:
            run(launcher, "cluster", "up", folder)
            cluster = SmallCluster(folder)
            cluster.fill()
            yield cluster
        finally:
            run(launcher, "cluster", "down", folder, check=False)
