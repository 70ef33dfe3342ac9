"""Eight peers upload 42 MB each at the same time. Their primaries share one node, and their replicas another, which
has one core. Nothing fails, yet the uploads and a ninth peer's small writes get 503. The control uploads in turn."""

import os
import threading
import time
from contextlib import suppress

from _copies import CONTROL, NO_REPLY, in_step, main, need, started
from common import log_of, random_text

UPLOADS = 8
FILE = ("a,b\n" + "".join(f"A{i}-x,{random_text(200)}\n" for i in range(200_000))).encode()


def case():
    with started([f"p{i}" for i in range(2 * UPLOADS + 2)], 2) as cluster:
        *uploaders, bystander = [peer for peer, places in cluster.peers.items() if places["primary"] == "n0"]
        for peer in [*uploaders, bystander]:
            need(in_step(cluster, peer), "the copies do not serve")
            cluster.put_rules(peer, ".decl f(a: text, b: text).")
        for thread in os.listdir(f"/proc/{cluster.pid('n1')}/task"):
            with suppress(OSError):
                os.sched_setaffinity(int(thread), {max(os.sched_getaffinity(0))})
                os.setpriority(os.PRIO_PROCESS, int(thread), 5)  # So that it is the slower on a busy machine too.
        together, failures = threading.Barrier(1 if CONTROL else len(uploaders)), []

        def body():
            yield FILE
            together.wait(60)

        def upload(peers):
            for peer in peers:
                try:
                    cluster.load_csv(peer, "f", body())
                except NO_REPLY as problem:
                    if getattr(problem, "status", 0) != 429:
                        failures.append(f"the upload of {peer}: {str(problem).strip()}")

        threads = [
            threading.Thread(target=upload, args=[peers]) for peers in ([uploaders] if CONTROL else zip(uploaders))
        ]
        for thread in threads:
            thread.start()
        while any(thread.is_alive() for thread in threads):
            try:
                cluster.write(bystander, {"f": [["x", "y"]]})
            except NO_REPLY as problem:
                failures.append(f"a small write of {bystander}, which uploads nothing: {str(problem).strip()}")
            time.sleep(0.1)
        print(f"expected every write to be saved, since no node or network fails; {len(failures)} failed")
        for node in cluster.nodes:
            print(
                *[
                    line
                    for line in log_of(cluster, node).splitlines()
                    if "links.backlog" in line or "faster than" in line
                ],
                sep="\n",
            )
        return failures


main(case)
