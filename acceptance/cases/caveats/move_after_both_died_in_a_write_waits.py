#!/usr/bin/env python3
"""Both nodes are killed in a write that only the primary has, and the primary is moved before they meet again.
The control has no move."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from _caveats import Site, eventually, main, need


def case(trigger: bool) -> str | None:
    with Site() as w, ThreadPoolExecutor() as pool:
        w.up()
        w.rules("n0")
        need(w.write("n0", "old"), "no write")
        request, placement = w.request("n2"), w.sign("n2", "n1")
        w.procs["n1"].send_signal(signal.SIGSTOP)
        unconfirmed = pool.submit(w.write, "n0", "unconfirmed")
        time.sleep(1.5)
        for node in ("n1", "n0"):
            w.stop(node, signal.SIGKILL)
        need(not unconfirmed.result(), "the write was acknowledged")
        if trigger:
            w.cli("authority", "admit", w.auth, request, placement)
            w.install("n2", True)
            w.install("n1")
            w.start("n2")
        w.start("n0", "n1")
        serves = eventually(lambda: w.status("n1")["state"] == "serving", 30)
        print("expected serving; got", w.status("n1"))
        return None if serves else "no disk went back, all nodes run, and the peer serves nothing"


main(case)
