#!/usr/bin/env python3
"""One replica is down, and the primary is killed and started again. The control does not restart it."""

import signal

from _caveats import Site, eventually, main, need


def case(trigger):
    with Site(nodes=3, copies=3) as w:
        w.up()
        w.rules("n0")
        w.stop("n2")
        need(eventually(lambda: w.write("n0", "a"), 10), "no write")
        if trigger:
            w.stop("n0", signal.SIGKILL)
            w.start("n0")
        version = eventually(lambda: w.write("n0", "b"), 30)
        replies = [w.query(node)[0] for node in ("n0", "n1")]
        print("expected a write and an answer; got", version, replies, w.status("n0").get("reason"))
        if not version or "complete" not in replies:
            return "the primary and a current replica are up, and the peer is out of service"


main(case)
