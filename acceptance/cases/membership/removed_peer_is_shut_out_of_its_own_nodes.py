"""B3442: a removed peer's own nodes do not go on answering its clients, if they hold anything else.

A company has two peers, x and y, on its own two machines, and leaves the consortium, so both peers are removed. Its clients must still
be able to read each peer and back it up, as membership.md says. With --control the company has only x.
"""

import subprocess
import sys
import time
import traceback

from world import World, eventually

LEAVING = ["x"] if "--control" in sys.argv else ["x", "y"]


def case():
    with World(peers=("stays",)) as w:
        requests = [w.request(node, ",".join(LEAVING)) for node in ("a", "b")]
        w.cli("authority", "admit", w.auth, *requests, *(w.sign("a", "b", peer=peer) for peer in LEAVING))
        for node in ("a", "b"):
            w.install(node, everything=True)
        w.start("n0", "n1", "a", "b")
        for peer in LEAVING:
            command = ["owner", "token", w.c / "owners" / peer, "--ca", w.auth / "ca.pem"]
            made = eventually(lambda command=command: w.cli(*command, must=False).stdout.split(), 60)
            if not made:
                raise RuntimeError(f"{peer} gets no token")
            w.peers[peer] = {"owner_token": made[0]}
            w.need("a", "b", peer=peer)
            w.rules("a", peer=peer)
            w.write("a", "kept", peer)
        for peer in LEAVING:
            w.cli("authority", "remove", w.auth, "--peer", peer)
        w.install("n0")
        if not eventually(
            lambda: all("is not in directory" in (w.top / f"{node}.log").read_text() for node in ("a", "b")), 30
        ):
            raise RuntimeError("the nodes did not hear of their removal")
        time.sleep(2)
        replies = {
            (peer, node): (w.query(node, peer)[:2], w.http(node, peer, "HEAD", "/backup")[0])
            for peer in LEAVING
            for node in ("a", "b")
        }
        failed = {place: reply for place, reply in replies.items() if reply != (("complete", ["kept"]), 200)}
        return f"a query and a backup at the company's own nodes give {failed}" if failed else None


try:
    bug = case()
except (RuntimeError, subprocess.SubprocessError):
    traceback.print_exc()
    sys.exit(2)
print(f"BUG: {bug}" if bug else "ok")
sys.exit(1 if bug else 0)
