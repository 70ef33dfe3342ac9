"""One replica of three is down, the primary's key is changed, and a token is revoked. The control keeps the key."""

import signal
import time

from _moves import CONTROL, Moves, finish


def case():
    with Moves(3) as w:
        a, b, c = w.begin()
        token = w.token(a, "leaked")
        w.stop(c, signal.SIGKILL)
        if not CONTROL:
            w.change_key(a, [a, b, c])
            time.sleep(6)
        print("the revocation:", w.http(a, "x", "DELETE", "/tokens/" + token["id"]))
        time.sleep(8)
        got = {node: w.query(node, token=token["token"])[:2] for node in (a, b)}
        print("expected: 401 at the primary, and at the replica that is in touch with it\ngot:", got)
        print(
            "a write gives version",
            w.write(a, "second"),
            "and a new token is",
            "made" if w.token(a, "next") else "refused",
        )
        w.show(a, b)
        if any(status == "complete" for status, _ in got.values()):
            return "a replica that is in touch with the primary still answers the revoked token"


finish(case)
