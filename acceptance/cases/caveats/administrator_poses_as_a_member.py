#!/usr/bin/env python3
"""x exports a price only to acme. The administrator removes acme, and admits two nodes of its own under that name,
with an owner's key of its own. In the control it admits them under another name."""

import re

from _caveats import Site, eventually, main, need


def case(trigger):
    with Site(("x", "acme")) as w:
        w.up()
        w.program("x", ".decl price(cents: int). .export price to acme.")
        w.add("x", price=[[73]])
        name, owner = "acme" if trigger else "other", w.top / "false-owner"
        if trigger:
            w.cli("authority", "remove", w.auth, "--peer", "acme")
        requests = [w.request(node, name) for node in ("f0", "f1")]
        w.cli(
            "owner",
            "place",
            owner,
            name,
            "--primary",
            requests[0],
            "--replica",
            requests[1],
            *(["--former-is-off", "--drop-tokens"] if trigger else []),
        )
        w.cli("authority", "admit", w.auth, *requests)
        w.cli("authority", "place", w.auth, owner / "placement.txt", *(["--new-owner"] if trigger else []))
        for node in ("f0", "f1"):
            w.install(node, True)
        print(w.cli("member", "install", w.dir("n0"), w.auth / "directory.txt", must=False).stderr)
        w.start("f0", "f1")
        made = eventually(
            lambda: re.search(r"plg_\S+", w.cli("owner", "token", owner, "--ca", w.auth / "ca.pem", must=False).stdout),
            30,
        )
        need(made, "no token")
        begin = "/rules?afresh=true" if trigger else "/rules"
        eventually(lambda: w.http("f0", name, "PUT", begin, "p(1).", made[0], "text/plain")[0] == 200, 20)
        rows = eventually(lambda: w.query("f0", name, "?- price@x(C).", made[0])[1], 10)
        print("expected no rows; got", rows or w.query("f0", name, "?- price@x(C).", made[0]))
        if rows:
            return "the administrator has read what was exported only to acme"
        if trigger:
            for node in ("n0", "n1"):
                known = w.dir(node) / "members.txt"
                known.write_text(re.sub(r"(?m)^acme .*\n", "", known.read_text()))
            if not eventually(lambda: w.query("f0", name, "?- price@x(C).", made[0])[1], 20):
                return "the new key is refused even after x's operator has accepted it"


main(case)
