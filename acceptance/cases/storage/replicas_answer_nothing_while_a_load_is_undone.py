"""Three copies. The primary is killed in a large upload. Both replicas live, are in step and can reach each other,
yet neither answers until it has erased the upload's rows. The control kills the primary once the upload is saved."""

import contextlib
import threading
import time

from _copies import CONTROL, NO_REPLY, in_step, kill, main, need, started, until
from common import outcome

ROWS = 2_000_000
RULES = """.decl f(a: text, b: text, c: int, d: int). .index f(b). .index f(c). .index f(d). .index f(b, c). .index f(c, d).
           .decl g(x: text). .export g."""


def rows():
    yield b"a,b,c,d\n"
    for first in range(0, ROWS, 20_000):
        yield "".join(
            f"A{i * 7919 % 10000019}-x,P{i * 104729 % 10000019}-y,{i * 16},{i * 48}\n"
            for i in range(first, first + 20_000)
        ).encode()


def case():
    with started(["acme"], 3, copies=3) as cluster:
        need(in_step(cluster, "acme"), "the copies do not serve")
        cluster.put_rules("acme", RULES)
        cluster.write("acme", {"g": [["x"]]})

        def upload():
            with contextlib.suppress(*NO_REPLY):
                cluster.load_csv("acme", "f", rows())

        def is_nearly_saved():
            return any(
                load["phase"] == "saving" and load["done"] > 0.9 * ROWS
                for load in cluster.call("acme", "GET", "/load")["loads"]
            )

        uploader = threading.Thread(target=upload, daemon=True)
        uploader.start()
        need(until(is_nearly_saved, 300), "the upload was not seen being saved")
        if CONTROL:
            uploader.join()
            time.sleep(1)
        killed = time.monotonic()
        kill(cluster, cluster.peers["acme"]["primary"])
        answered = [0]  # A query may slip in before the replicas notice the loss, so the longest gap counts.

        def ask(copy):
            while time.monotonic() < killed + 120 and max(answered) < 6:
                result = outcome(cluster, "acme", "?- g(X).", copy=copy)
                if result == "complete":
                    answered.append(time.monotonic() - killed)
                else:
                    print(f"{time.monotonic() - killed:.1f} s after the kill, at the {copy}: {result}")
                time.sleep(0.1)

        askers = [threading.Thread(target=ask, args=[copy]) for copy in ("replica", "second_replica")]
        for asker in askers:
            asker.start()
        for asker in askers:
            asker.join()
        times = sorted(answered) + [120] * (max(answered) < 6)
        seconds = max(later - earlier for earlier, later in zip(times, times[1:], strict=False))
        print(f"expected a complete answer from one replica within 3 s; the longest wait was {seconds:.1f} s")
        return [f"no copy answered a query of one fact for {seconds:.1f} s"] * (seconds > 3)


main(case)
