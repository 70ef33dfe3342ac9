"""What these cases share: a cluster whose nodes each run a chosen release, and the exit codes."""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import traceback

from releases import RELEASE_0_3_0, launcher_of
from world import NEW, World

TRIGGER = "--control" not in sys.argv


def last_release():
    return launcher_of(RELEASE_0_3_0)


def need(condition, what):
    if not condition:
        raise RuntimeError(what)


class Site(World):
    """The tools are those of `launcher`. A node runs that release too, unless it is given another."""

    def up(self):
        self.start(*self.port)
        self.settle()

    def settle(self):
        for peer, copies in self.peers.items():
            self.need(copies["primary"], copies["replica"], peer=peer)

    def restart(self, node, launcher=NEW):
        """One step of a rolling upgrade, or of going back."""
        self.stop(node)
        tools, self.launcher = self.launcher, launcher
        self.start(node)
        self.launcher = tools
        self.settle()

    def at(self, peer, *arguments, must=True):
        return self.cli(*arguments, "--cluster", self.c, "--at", peer, must=must)

    def files(self, **tables):
        for name, text in tables.items():
            (self.top / f"{name}.csv").write_text(text)
        return [self.top / f"{name}.csv" for name in tables]

    def load(self, peer, **tables):
        return self.at(peer, "load", *self.files(**tables))

    def form(self, peer, name, node=None, **parameters):
        """The rows, each a dictionary, and the verdict."""
        request = {"form": name, "parameters": parameters, "deadline_ms": 100_000}
        code, reply = self.http(node or self.peers[peer]["primary"], peer, "POST", "/query", request, timeout=120)
        need(code == 200, f"{name} gave {code}: {reply}")
        lines = [json.loads(line) for line in reply.splitlines() if line.strip()]
        rows = [row for line in lines if isinstance(line.get("rows"), list) for row in line["rows"]]
        columns = next(line["columns"] for line in lines if "columns" in line)
        return [dict(zip(columns, row, strict=False)) for row in rows], lines[-1]


def main(case):
    """`case()` returns what went wrong, or None."""
    try:
        bug = case()
    except (RuntimeError, subprocess.SubprocessError):
        traceback.print_exc()
        print("could not set the case up")
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok")
    sys.exit(1 if bug else 0)


def in_own_mounts():
    """Runs this program again in a mount namespace of its own."""
    if "--unshared" not in sys.argv:
        os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--unshared"])


@contextlib.contextmanager
def own_disk(folder, size):
    """Puts a folder, with what it holds, on a tmpfs."""
    folder.mkdir(mode=0o700, exist_ok=True)
    aside = folder.rename(folder.with_name(folder.name + "-aside"))
    folder.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "tmpfs", folder], check=True)
    try:
        shutil.copytree(aside, folder, dirs_exist_ok=True)
        yield folder
    finally:
        subprocess.run(["umount", "-l", folder], check=False)


def fill(folder):
    """Returns the file that takes all the room that was left."""
    with open(folder / "filler", "ab", buffering=0) as filler, contextlib.suppress(OSError):
        while filler.write(bytes(1 << 16)):
            pass
    return folder / "filler"
