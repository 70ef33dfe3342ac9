"""What the cases in this folder share. It is no case itself."""

import contextlib
import json
import shutil
import subprocess
import sys
import traceback

from world import World, eventually

FAR = "2099-01-01"


def need(condition, what):
    if not condition:
        raise RuntimeError(what)
    return condition


def main(case):
    """`case(trigger)` returns what went wrong, or None."""
    try:
        bug = case("--control" not in sys.argv)
    except Exception as problem:
        traceback.print_exc()
        print("could not set the case up:", problem)
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok")
    sys.exit(1 if bug else 0)


class Site(World):
    def __init__(self, peers=("x",), nodes=2, copies=2, base=23000):
        self.copies = copies
        super().__init__(peers, nodes, base=base)

    def cli(self, *words, must=True):
        more = ["--copies", self.copies] if words[:2] == ("cluster", "init") else []
        return super().cli(*words, *more, must=must)

    def up(self):
        self.start(*(node for node in self.port if node not in self.procs))
        for peer, where in self.peers.items():
            self.need(*(where[role] for role in ("primary", "replica", "second_replica") if role in where), peer=peer)

    def call(self, peer, method, path, body=None, role="owner", **options):
        where = self.peers[peer]
        code, text = self.http(where["primary"], peer, method, path, body, where[f"{role}_token"], **options)
        with contextlib.suppress(ValueError):
            return code, json.loads(text)
        return code, text

    def program(self, peer, text):
        return self.rules(self.peers[peer]["primary"], text, peer)

    def standard(self, *peers, own=""):
        text = self.cli("rules", "standard").stdout + own
        for peer in peers:
            self.program(peer, text)
        return text

    def add(self, peer, **relations):
        code, reply = self.call(peer, "POST", "/facts", {"add": relations}, timeout=100)
        need(code == 200, f"the write got {code} {reply}")
        return reply["version"]

    def ask(self, peer, text, node=None, **more):
        where = self.peers[peer]
        return self.query(node or where["primary"], peer, text, where["auditor_token"], **more)

    def form(self, peer, address):
        code, reply = self.call(peer, "GET", f"/forms/{address}", role="auditor", timeout=100)
        need(code == 200, f"the form got {code} {reply}")
        return reply

    def at(self, peer, *words):
        """Runs a command at the peer, and prints what came."""
        done = self.cli(*words, "--cluster", self.c, "--at", peer, must=False)
        print(f"$ peerlog {words[0]} at {peer}: exit {done.returncode}\n{(done.stdout + done.stderr)[:1200]}")
        return done

    def file(self, name, text):
        (self.top / name).write_text(text)
        return self.top / name

    def sync(self, peer, *words, **relations):
        return self.at(peer, "sync", *words, *(self.file(f"{name}.csv", text) for name, text in relations.items()))

    def save(self, folder):
        return shutil.copytree(
            folder, self.top / "saved" / folder.relative_to(self.top), ignore=shutil.ignore_patterns("pid")
        )

    def put_back(self, folder):
        shutil.rmtree(folder)
        shutil.copytree(self.top / "saved" / folder.relative_to(self.top), folder)

    def stop_all(self, *nodes):
        for node in nodes:
            self.stop(node)


def certificates(*parts):
    return "part,standard,expires\n" + "".join(f"{part},AS9100,{FAR}\n" for part in parts)


def site_certificate(holder):
    return [[holder, "AS9100", "SC-1", "Skycert", "2024-01-01", FAR]]


def door_with_a_pin(w, buyer, maker):
    """The buyer's DOOR holds the maker's PIN, and both are certified."""
    w.standard(buyer, maker)
    w.add(maker, part=[["PIN"]], raw=[["PIN"]], certificate=[["PIN", "AS9100", FAR]])
    w.add(buyer, part=[["DOOR"]], bom=[["DOOR", "PIN", maker, 1]], certificate=[["DOOR", "AS9100", FAR]])


def as_group(number):
    """A prefix that starts a node under a group of its own, by which `cut` knows its packets."""
    return ("setpriv", f"--regid={50000 + number}", "--clear-groups")


@contextlib.contextmanager
def cut(*pairs):
    """Drops what each group sends to that port. The case must have a network of its own."""
    links = json.loads(subprocess.run(["ip", "-j", "link", "show", "up"], capture_output=True, check=True).stdout)
    need([link["ifname"] for link in links if link] == ["lo"], "this is no private network")
    rules = "".join(f"meta skgid {50000 + group} tcp dport {port} drop\n" for group, port in pairs)
    table = "table inet known {\nchain out {\ntype filter hook output priority 0\n" + rules + "}\n}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "inet", "known"], check=False)


__all__ = [
    "FAR",
    "Site",
    "as_group",
    "certificates",
    "cut",
    "door_with_a_pin",
    "eventually",
    "main",
    "need",
    "site_certificate",
]
