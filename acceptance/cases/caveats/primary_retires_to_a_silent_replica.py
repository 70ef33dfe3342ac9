#!/usr/bin/env python3
"""The first replica of an idle peer is paused, as if its machine had lost power. Later the primary is restarted in
order. In the control, a write comes in between."""

import signal
import time

from _caveats import Site, eventually, main, need


def case(trigger: bool) -> str | None:
    with Site(nodes=3, copies=3) as w:
        w.up()
        w.rules("n0")
        time.sleep(3)
        w.procs["n1"].send_signal(signal.SIGSTOP)
        time.sleep(8)
        if not trigger:
            need(w.write("n0", "a"), "no write")
        w.stop("n0")
        w.start("n0")
        version = eventually(lambda: w.write("n0", "b"), 25)
        replies = [w.query(node)[0] for node in ("n0", "n2")]
        print("expected a write and an answer; got", version, replies, w.status("n0").get("reason"))
        if not version or "complete" not in replies:
            return "the primary was stopped in order beside a current replica, and the peer is out of service"
        return None


main(case)
