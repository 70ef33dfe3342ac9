#!/usr/bin/env python3
"""x exports a price only to acme. The administrator gives that name to two nodes of its own, which x's nodes deny.
Then x moves its replica to a new node. In the control, x's operator first copies members.txt there."""

import re
import shutil

from _caveats import Site, eventually, main, need


def case(trigger):
    with Site(("x", "acme")) as w:
        w.up()
        w.program("x", "price(73). .export price to acme.")
        owner = w.top / "false-owner"
        w.cli("authority", "remove", w.auth, "--peer", "acme")
        false = [w.request(node, "acme") for node in ("f0", "f1")]
        w.cli("owner", "place", owner, "acme", "--primary", false[0], "--replica", false[1], "--former-is-off", "--drop-tokens")
        w.cli("authority", "admit", w.auth, *false, w.request("n2"))
        w.cli("authority", "place", w.auth, owner / "placement.txt", "--new-owner")
        w.cli("authority", "place", w.auth, w.sign("n0", "n2"))
        for node in ("f0", "f1", "n2"):
            w.install(node, True)
        if not trigger:
            shutil.copy(w.dir("n0") / "members.txt", w.dir("n2"))
        w.install("n0")
        w.start("f0", "f1", "n2")
        w.need("n0", "n2")
        made = need(eventually(lambda: re.search(r"plg_\S+", w.cli("owner", "token", owner, "--ca", w.auth / "ca.pem", must=False).stdout), 30), "no token")
        need(eventually(lambda: w.http("f0", "acme", "PUT", "/rules?afresh=true", "p(1).", made[0], "text/plain")[0] == 200, 30), "no rules")
        w.stop("n0")
        rows = eventually(lambda: w.query("f0", "acme", "?- price@x(C).", made[0])[1], 10)
        print("expected no rows; got", rows or w.query("f0", "acme", "?- price@x(C).", made[0]))
        if rows:
            return "the administrator has read what was exported only to acme"


main(case)
