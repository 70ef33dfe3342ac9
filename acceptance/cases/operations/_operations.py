"""What the cases about upgrades, packages and `peerlog status` share."""

import json
import subprocess
import sys
from pathlib import Path

from world import NEW, World

RESOURCES = Path("client/src/main/resources/org/peerlog/client")


def standard_rules(release):
    return (RESOURCES / f"standard-{release}.dl").read_text()


class Site(World):
    """A cluster with the owner's commands."""

    def up(self, launcher=None):
        self.launcher = launcher or self.launcher
        self.start(*self.port)
        for peer, copies in self.peers.items():
            self.need(copies["primary"], copies["replica"], peer=peer)

    def down(self):
        for node in list(self.procs):
            self.stop(node)

    def upgrade(self):
        self.down()
        self.up(NEW)

    def at(self, *arguments, peer="x", must=True):
        return self.cli(*arguments, "--cluster", self.c, "--at", peer, must=must)

    def add(self, peer="x", **facts):
        code, reply = self.http(self.peers[peer]["primary"], peer, "POST", "/facts", {"add": facts})
        if code != 200:
            raise RuntimeError(reply)
        return json.loads(reply)["version"]

    def file(self, name, text):
        (self.top / name).write_text(text)
        return self.top / name

    def show(self, *arguments, peer="x"):
        done = self.at(*arguments, peer=peer, must=False)
        print(
            f"$ peerlog {' '.join(map(str, arguments))}   (exit {done.returncode})\n{done.stdout}{done.stderr}",
            flush=True,
        )
        return done


def main(case):
    """`case(trigger)` returns what went wrong, or None."""
    try:
        bug = case("--control" not in sys.argv)
    except (RuntimeError, subprocess.SubprocessError) as problem:
        print("could not set the case up:", problem)
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok")
    sys.exit(1 if bug else 0)
