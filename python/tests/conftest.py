"""The demo's consortium, once for all tests. A test leaves its bills and certificates as it found them."""

import json
import os
import subprocess
from pathlib import Path

import peerlog
import pytest

LAUNCHER = os.environ.get("PEERLOG", str(Path(__file__).resolve().parents[2] / "peerlog"))


class Demo:
    def __init__(self, folder):
        self.folder = folder
        cluster = json.loads((folder / "cluster.json").read_text())
        acme = cluster["peers"]["acme"]
        self.token, self.auditor_token = acme["owner_token"], acme["auditor_token"]
        self.primary, self.replica = (cluster["nodes"][acme[role]]["url"] for role in ("primary", "replica"))
        self.primary_folder = folder / cluster["nodes"][acme["primary"]]["dir"]

    @staticmethod
    def run(*words):
        subprocess.run([LAUNCHER, *map(str, words)], check=True)

    def signal_primary(self, signal):
        os.kill(int((self.primary_folder / "pid").read_text()), signal)


@pytest.fixture(scope="session")
def demo(tmp_path_factory):
    folder = tmp_path_factory.mktemp("guide") / "demo-cluster"
    Demo.run("demo", "--background", "--dir", folder)
    yield Demo(folder)
    Demo.run("demo", "--stop", "--dir", folder)


@pytest.fixture
def acme(demo):
    with peerlog.connect("acme", cluster=demo.folder) as peer:
        yield peer
