#!/usr/bin/env python3
"""The nightly feed's token runs out, and nobody has replaced or revoked it. The control asks just before it does."""

import time

from _operations import Site, main


def case(trigger):
    with Site() as w:
        w.up()
        w.rules("n0")
        code, reply = w.http(
            "n0", "x", "POST", "/tokens", {"name": "feed", "role": "loader", "expires_in_s": 3 if trigger else 600}
        )
        if code not in (200, 201):
            raise RuntimeError(reply)
        time.sleep(4)
        print("expected: token_expiring, until the token is replaced or revoked")
        return w.show("status").returncode == 0 and "all is well, though the only loader's token has expired"


main(case)
