#!/usr/bin/env python3
"""A maker revokes a certificate under its ERP's number, which is like none of its parts', by `POST /facts`.
The control sends the same row as a file."""

from _caveats import FAR, Site, main, need


def case(trigger: bool) -> str | None:
    with Site() as w:
        w.up()
        w.standard("x")
        w.add("x", part=[["PIN"]], raw=[["PIN"]], certificate=[["PIN", "AS9100", FAR]])
        if trigger:
            code, reply = w.call("x", "POST", "/facts", {"add": {"revoked": [["500120", "AS9100", "2026-01-01"]]}})
        else:
            rows = "part,standard,day\n500120,AS9100,2026-01-01\n"
            code, reply = w.call("x", "POST", "/facts/revoked", rows, kind="text/csv")
        print("expected 400; got", code, reply)
        if code == 200 and w.form("x", "upstream?part=PIN")["findings"] == 0:
            return "a revocation that ends nothing is saved, and the part passes"
        need("ends nothing" in str(reply), "the write failed in another way")
        return None


main(case)
