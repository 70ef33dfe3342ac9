"""One token's slow downloads hold all of `request.spill`, and another token's large answer then ends with `limit`.

That answer is complete before the downloads, and after them. In the control, the downloads are read at once.
"""

import contextlib
import json
import sys
import threading
import time
import urllib.request

from cluster import Refused, running

CONTROL = "--control" in sys.argv
RULES = ".decl n(value: int).\n.export n."
PAIRS = '?- n(A), n(B), A < {}, Note = "{}".'


def spilled(cluster):
    with urllib.request.urlopen(cluster.nodes[cluster.peers["acme"]["primary"]]["url"] + "/metrics") as reply:
        return (
            next(float(line.split()[1]) for line in reply if line.startswith(b"peerlog_request_spilled_bytes")) / 2**20
        )


def ask(cluster, text, token, stop=None):
    """How the answer ended. With `stop`, it is read at 1 MB a second until that is set."""
    request, tail = json.dumps({"query": text, "deadline_ms": 60_000}).encode(), b""
    try:
        with cluster.request("acme", "POST", "/query", request, token=token) as response:
            while piece := response.read(200_000):
                tail = tail[-2000:] + piece
                if stop and stop.wait(0.2):
                    return "hung up"
    except Refused as refusal:
        return f"HTTP {refusal.status}"
    verdict = json.loads(tail.splitlines()[-1])
    return " ".join([verdict["status"], *(f"{each['reason']} ({each['detail']})" for each in verdict["missing"])])


def case():
    with running(["acme"], 2, "-Xmx256m") as cluster:
        cluster.put_rules("acme", RULES)
        cluster.write("acme", {"n": [[value] for value in range(1000)]})
        audit = PAIRS.format(1000, "x" * 120)
        if (before := ask(cluster, audit, "auditor")) != "complete":
            raise RuntimeError(f"alone: {before}")
        stop = threading.Event()
        try:
            for _ in range(6):
                download = threading.Thread(
                    target=ask, args=(cluster, PAIRS.format(250, "y" * 400), "owner", None if CONTROL else stop)
                )
                download.start()
                download.join(None if CONTROL else 2.5)
            print(f"the downloads hold {spilled(cluster):.0f} MiB of disk")
            beside = [ask(cluster, audit, "auditor") for _ in range(3)]
        finally:
            stop.set()
        time.sleep(2)
        with contextlib.suppress(OSError):
            print("beside them:", beside, "\nafterwards:", ask(cluster, audit, "auditor"))
        return any(each != "complete" for each in beside)


try:
    shows = case()
except Exception as error:
    print(f"could not be set up: {error!r}")
    sys.exit(2)
print("the bug shows" if shows else "all is right")
sys.exit(1 if shows else 0)
