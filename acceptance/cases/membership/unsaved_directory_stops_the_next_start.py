"""B3440, with no race: a node whose disk was nearly full when it heard of a placement fails at its next ordinary restart.

The replica's disk has room for `owners.txt`, but not for `directory.txt`. It is freed, writes go on, and the node is restarted later.
With --control the disk is not filled. It needs root, for a tmpfs.
"""

import contextlib
import os
import shutil
import subprocess
import sys
import time
import traceback

from world import World, eventually

TRIGGER = "--control" not in sys.argv
PAGE = os.sysconf("SC_PAGE_SIZE")


@contextlib.contextmanager
def own_disk(folder):
    aside = folder.rename(folder.with_name("aside"))
    folder.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=900m,mode=700", "tmpfs", folder], check=True)
    try:
        shutil.copytree(aside, folder, dirs_exist_ok=True)
        yield folder
    finally:
        subprocess.run(["umount", "-l", folder], check=False)


def leave_one_page(filler):
    with open(filler, "ab", buffering=0) as file, contextlib.suppress(OSError):
        while file.write(bytes(1 << 16)):
            pass
    os.truncate(filler, (filler.stat().st_size - 1) // PAGE * PAGE)


def case():
    with World(peers=tuple("xabcdefghi")) as w, own_disk(w.dir("n1")) as disk:
        w.start("n0", "n1")
        for peer in w.peers:
            w.need("n0", "n1", peer=peer)
        w.rules("n0")
        w.cli("authority", "place", w.auth, w.sign("n0", "n1"))
        time.sleep(3)
        if TRIGGER:
            leave_one_page(disk / "filler")
        w.install("n0")
        if not eventually(lambda: "Now using directory 2" in (w.top / "n1.log").read_text(), 20):
            raise RuntimeError("the replica did not take the directory")
        (disk / "filler").unlink(missing_ok=True)
        if not eventually(lambda: w.write("n0", "before"), 30):
            raise RuntimeError("writes did not resume")
        time.sleep(10)
        w.stop("n1")
        w.start("n1")
        eventually(lambda: w.procs["n1"].poll() is not None or w.status("n1").get("paired"), 40)
        if w.procs["n1"].poll() is not None:
            return f"the node does not start: {(w.top / 'n1.log').read_text().strip().splitlines()[-1]}"
        return None if eventually(lambda: w.write("n0", "after"), 20) else "writes do not resume"


if "--unshared" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--unshared"])
try:
    bug = case()
except (RuntimeError, OSError, subprocess.SubprocessError):
    traceback.print_exc()
    sys.exit(2)
print(f"BUG: {bug}" if bug else "ok")
sys.exit(1 if bug else 0)
