"""Runs recipes of the manual on three copies, and after each tries HTTP, Python and the command line (the Java client)."""

import time
from collections.abc import Callable

from _moves import Moves
from clients._clients import python_client
from world import eventually

peerlog = python_client()
PATIENCE = 40


class Recipes(Moves):
    def found(self) -> list[str]:
        nodes: list[str] = self.begin()
        self.saved = ["first"]
        self.live, self.revoked = self.token(nodes[0], "live"), self.token(nodes[0], "revoked")
        code, reply = self.http(nodes[0], "x", "DELETE", f"/tokens/{self.revoked['id']}")
        assert code == 200, reply
        return nodes

    def check(self, recipe: str, nodes: list[str]) -> None:
        """With no further signature, each client writes, and each copy has every write and the right tokens."""
        began = time.monotonic()
        serial = (self.auth / "directory.txt").read_text()

        def require(what: str, test: Callable[[], object]) -> None:
            if not eventually(test, PATIENCE):
                self.show(*nodes)
                raise AssertionError(f"{recipe}: expected that {what}")

        require(
            "the directory spreads", lambda: all((self.dir(n) / "directory.txt").read_text() == serial for n in nodes)
        )
        time.sleep(2)  # A node takes a moment to notice its new files.
        require("the copies are in step", lambda: all(self.status(node).get("paired") for node in nodes))
        require("the primary takes a write", lambda: self.write(nodes[0], f"{recipe} by HTTP"))

        urls = [f"http://127.0.0.1:{self.port[node]}" for node in reversed(nodes)]
        owner = self.peers["x"]["owner_token"]
        (self.top / "f.csv").write_text(f"k\n{recipe} by command\n")
        self.cli("load", self.top / "f.csv", "--at=x", "--url", ",".join(urls), "--token", owner)
        (self.top / "f.csv").write_text(f"k\n{recipe} by Python\n")
        peerlog.connect("x", url=urls, token=owner).load(self.top / "f.csv")
        self.saved += [f"{recipe} by {client}" for client in ("HTTP", "command", "Python")]

        expected = ("complete", sorted(self.saved))
        for node in nodes:
            deadline = time.monotonic() + PATIENCE
            while (answer := self.query(node, token=self.live["token"]))[0] == 503 and time.monotonic() < deadline:
                time.sleep(0.2)
            assert answer[:2] == expected, f"{recipe}: {node} answers {answer}"
            assert self.query(node, token=self.revoked["token"])[0] == 401, f"{recipe}: {node} takes a revoked token"
        print(f"{recipe}: ok after {time.monotonic() - began:.0f} s", flush=True)
