"""B3445: a query that meets a member as it joins waits for its whole deadline, and calls the member unreachable although it serves.

The peer a asks b, whose rule calls c. c is admitted (again) while such queries are asked, each with 12 s. A query may say that c is
`unknown_peer`, or complete. It must not call c `unreachable` if both its copies have served for the last 5 s.
With --control the queries begin only once the asked node has the directory.
"""

import subprocess
import sys
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

from world import RULES, World, eventually

TRIGGER = "--control" not in sys.argv
QUERY = "?- g@b(K)."


def ask(w):
    began = time.monotonic()
    code, reply = w.http("n0", "a", "POST", "/query", {"query": QUERY, "deadline_ms": 12_000}, timeout=20)
    return began, time.monotonic(), reply.strip().splitlines()[-1] if code == 200 else ""


def has_directory(w, node):
    return (w.dir(node) / "directory.txt").read_text() == (w.auth / "directory.txt").read_text()


def case():
    with World(peers=tuple("abcd"), nodes=4) as w:
        w.start(*w.port)
        for peer, place in w.peers.items():
            w.need(place["primary"], place["replica"], peer=peer)
            w.rules(place["primary"], RULES + "g(K) :- f@c(K).\n.export g.\n" * (peer == "b"), peer)
        w.write("n2", "k", "c")
        for _ in range(30):
            ask(w)
        for _ in range(4):
            w.cli("authority", "remove", w.auth, "--peer", "c")
            w.install("n1")
            if not eventually(lambda: all(has_directory(w, node) for node in w.port), 20):
                raise RuntimeError("the removal did not spread")
            w.cli("authority", "place", w.auth, w.sign("n2", "n3", peer="c"))
            with ThreadPoolExecutor(100) as pool:
                installs = [pool.submit(w.install, node) for node in ("n1", "n2")]
                asked, until = [], time.monotonic() + 30
                while not (has_directory(w, "n0") and w.status("n2", "c").get("paired")) and time.monotonic() < until:
                    if TRIGGER or has_directory(w, "n0") and not time.sleep(0.1):
                        asked.append(pool.submit(ask, w))
                    time.sleep(0.05)
                for each in installs:
                    each.result()
                w.need("n2", "n3", peer="c")
                serving = time.monotonic()
                asked.append(pool.submit(ask, w))
                for began, ended, verdict in (each.result() for each in asked):
                    if '"unreachable"' in verdict and ended > serving + 5:
                        return f"after {ended - began:.1f} s, when c had served for {ended - serving:.1f} s: {verdict[:300]}"
        return None


try:
    bug = case()
except (RuntimeError, subprocess.SubprocessError):
    traceback.print_exc()
    sys.exit(2)
print(f"BUG: {bug}" if bug else "ok")
sys.exit(1 if bug else 0)
