#!/usr/bin/env python3
"""Of three copies, n2 is cut from the primary alone, and a token is revoked. The control has no cut."""

import time

from _caveats import Site, as_group, cut, eventually, main, need


def case(trigger):
    with Site(nodes=3, copies=3) as w:
        for number in range(3):
            w.start(f"n{number}", prefix=as_group(number))
        w.up()
        w.rules("n0")
        w.write("n0", "secret")
        token = need(w.token("n0", "dana"), "no token")
        need(eventually(lambda: w.query("n2", token=token["token"])[1], 10), "the token does not work")
        with cut(*([(0, w.port["n2"] + 1), (2, w.port["n0"] + 1)] if trigger else [])):
            w.token("n0", "other")  # An idle link is silent, and would not notice the cut.
            time.sleep(6)
            print("the revocation:", w.http("n0", "x", "DELETE", f"/tokens/{token['id']}", timeout=40))
            time.sleep(10)
            replies = {node: w.query(node, token=token["token"])[:2] for node in ("n0", "n1", "n2")}
        print("expected 401 or 503 at each; got", replies)
        if replies["n2"][1]:
            return "a replica answers a token that the copy which it has just asked refuses"


main(case)
