"""A peer has three copies, and one replica is lost. Writes must go on while the owner replaces it (P129).
A write may wait, but the primary and the other replica are well, so none may be refused.

With --control the replica is lost, and nobody replaces it.
"""

import signal
import threading
import time

from _forms import CONTROL, run
from world import World, eventually


def case():
    with World() as w:
        w.start("n0", "n1")
        w.need("n0", "n1")
        w.rules("n0")
        w.cli("authority", "admit", w.auth, w.request("n2"), w.sign("n0", "n1", "--second-replica", w.dir("n2")))
        w.install("n2", True)
        w.install("n0")
        w.start("n2")
        w.need("n0", "n1", "n2")
        lost, replies, done = "n2", [], threading.Event()

        def write():
            while not done.wait(0.005):
                replies.append(
                    (time.monotonic(), *w.http("n0", "x", "POST", "/facts", {"add": {"f": [[str(len(replies))]]}}))
                )

        writer = threading.Thread(target=write, daemon=True)
        writer.start()
        for new in ("n3", "n4", "n5"):
            assert eventually(lambda: all(each["paired"] for each in w.status("n0")["replicas"]), 60)
            w.stop(lost, signal.SIGKILL)
            time.sleep(5)
            if CONTROL:
                break
            w.cli(
                "authority",
                "admit",
                w.auth,
                w.request(new),
                w.sign("n0", "n1", "--second-replica", w.dir(new), "--former-is-off"),
            )
            w.install(new, True)
            w.install("n0")
            w.start(new)
            w.need("n0", "n1", new)
            lost = new
        done.set()
        writer.join()
        refused = [each for each in replies if each[1] != 200]
        assert len(replies) > len(refused) + 50
        spells = [[]]
        for each in refused:
            if spells[-1] and each[0] - spells[-1][-1][0] > 3:
                spells.append([])
            spells[-1].append(each)
        return [
            f"{len(some)} writes in {some[-1][0] - some[0][0]:.2f} s got {some[-1][1]}: {some[-1][2].strip()}"
            for some in spells
            if some
        ]


run(case)
