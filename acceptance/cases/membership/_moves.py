"""A World with two or three copies of the peer x, and the manual's recipes as methods."""

import json
import sys
import tempfile
from pathlib import Path

from world import NEW, World, eventually

CONTROL = "--control" in sys.argv


class Moves(World):
    def __init__(self, copies=3, peers=("x",), nodes=None, base=23000):
        self.launcher, self.top = NEW, Path(tempfile.mkdtemp(prefix="peerlog-moves-"))
        (self.top / "p").write_text("\n".join(peers) + "\n")
        self.c = self.top / "c"
        self.cli(
            "cluster",
            "init",
            self.c,
            "--peers",
            self.top / "p",
            "--nodes",
            nodes or copies,
            "--copies",
            copies,
            "--base-port",
            base,
        )
        described = json.loads((self.c / "cluster.json").read_text())
        self.peers, self.auth, self.procs = described["peers"], self.c / "authority", {}
        self.port = {n: int(v["url"].rsplit(":", 1)[1]) for n, v in described["nodes"].items()}
        self.next_port = base + 100

    def begin(self):
        """Starts every node, writes once, and returns the nodes of x, the primary first."""
        holders = [v for k, v in self.peers["x"].items() if k == "primary" or "replica" in k]
        self.start(*self.port)
        self.need(*holders)
        self.rules(holders[0])
        if not self.write(holders[0], "first"):
            raise RuntimeError("the first write failed")
        return holders

    def signed(self, nodes, *flags):
        third = ["--second-replica", self.dir(nodes[2])] if len(nodes) > 2 else []
        return self.sign(nodes[0], nodes[1], *third, *flags)

    def place(self, nodes, *flags, at=None):
        self.cli("authority", "place", self.auth, self.signed(nodes, *flags))
        self.install(at or nodes[0])

    def bring(self, new, nodes, *flags, start=True):
        request = self.request(new)
        self.cli("authority", "admit", self.auth, request, self.signed(nodes, *flags))
        self.install(new, everything=True)
        if start:
            self.start(new)

    def change_key(self, node, nodes, *flags):
        self.cli("member", "request", self.dir(node), "--new-key")
        self.cli(
            "authority", "admit", self.auth, self.dir(node) / "request.pem", self.signed(nodes, *flags), "--replace"
        )
        self.install(node, everything=True)

    def replace(self, name, new, nodes, *flags):
        """A new machine, in the folder `new`, takes the name of a listed one."""
        self.port[new] = self.next_port
        self.next_port += 2
        self.cli(
            "member",
            "request",
            self.dir(new),
            "--name",
            name,
            "--host",
            "127.0.0.1",
            "--port",
            self.port[new],
            "--peers",
            "x",
        )
        self.cli(
            "authority", "admit", self.auth, self.dir(new) / "request.pem", self.signed(nodes, *flags), "--replace"
        )
        self.cli(
            "member",
            "install",
            self.dir(new),
            self.auth / "directory.txt",
            self.auth / "ca.pem",
            self.auth / "issued" / f"{name}.pem",
        )
        self.start(new)

    def writes(self, node, key, seconds=20):
        return eventually(lambda: self.write(node, key), seconds)

    def show(self, *nodes):
        for node in nodes:
            status = self.status(node)
            print(
                f"  {node}: {status['state']}, paired={status.get('paired')}, version={status.get('version')}: {status.get('reason', '')}",
                flush=True,
            )


def finish(case):
    """`case()` returns what went wrong, or None."""
    try:
        bug = case()
    except RuntimeError as problem:
        print("could not set the case up:", problem)
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok")
    sys.exit(1 if bug else 0)
