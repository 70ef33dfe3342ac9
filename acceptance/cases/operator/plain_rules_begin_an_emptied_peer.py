#!/usr/bin/env python3
"""Both disks of a peer are emptied. A plain PUT /rules must get 409 and change nothing, and only `afresh` begins anew.
The control keeps the disks."""

import shutil

from world import RULES, World, conclude, eventually


def case(emptied):
    with World() as w:

        def install(options=""):
            """The reply, once the node has one that is final."""
            reply = w.http("n0", "x", "PUT", "/rules" + options, RULES.encode(), kind="text/plain")
            return reply[0] not in (0, 429, 503) and reply

        w.start("n0", "n1")
        w.need("n0", "n1")
        w.rules("n0")
        w.write("n0", "old")
        for node in ("n0", "n1"):
            w.stop(node)
        for node in ("n0", "n1") * emptied:
            shutil.rmtree(w.dir(node) / "data")
        w.start("n0", "n1")
        for options in ("", "?widen=true"):
            reply = eventually(lambda options=options: install(options), 60)
            if not reply or reply[0] != (409 if emptied else 200) or (emptied and "afresh" not in reply[1]):
                return f"PUT /rules{options} gave {reply}"
        if emptied:
            if w.query("n0")[0] == "complete":
                return "the peer answers without its facts after a refused install"
            if not (reply := eventually(lambda: install("?afresh=true"), 60)) or reply[0] != 200:
                return f"PUT /rules?afresh=true gave {reply}"
        w.need("n0", "n1")
        answer = w.query("n0")[:2]
        return answer != ("complete", [] if emptied else ["old"]) and f"the peer then answers {answer}"


conclude(case)
