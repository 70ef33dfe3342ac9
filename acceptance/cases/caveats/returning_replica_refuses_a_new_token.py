#!/usr/bin/env python3
"""Of three copies, n2 is cut from the primary while a token is made. The token is used there as the cut heals."""

import time

from _caveats import Site, as_group, cut, main, need


def case(trigger):
    with Site(nodes=3, copies=3) as w:
        for number in range(3):
            w.start(f"n{number}", prefix=as_group(number))
        w.up()
        w.rules("n0")
        for attempt in range(8):
            with cut(*([(0, w.port["n2"] + 1), (2, w.port["n0"] + 1)] if trigger else [])):
                w.write("n0", f"k{attempt}")
                token = need(w.token("n0", "dana"), "no token")["token"]
                w.query("n2", token=token)
            end = time.monotonic() + 30
            while (reply := w.query("n2", token=token))[0] != "complete":
                if reply[0] == 401:
                    return f"a live token got 401 in round {attempt + 1}: {reply[2]}"
                need(time.monotonic() < end, f"the replica did not come back: {reply}")
                time.sleep(0.01)


main(case)
