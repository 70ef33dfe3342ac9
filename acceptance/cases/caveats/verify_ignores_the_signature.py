#!/usr/bin/env python3
"""A record's signature is changed to name another asker. The control leaves the record as it is."""

import base64
import json

from _caveats import Site, door_with_a_pin, main, need


def case(trigger):
    with Site(("x", "y")) as w:
        w.up()
        door_with_a_pin(w, "x", "y")
        file = w.top / "door.json"
        need(w.at("x", "audit", "DOOR", "--record", file).returncode == 0, "no record")
        if trigger:
            record = json.loads(file.read_text())
            head, body, proof = record["signature"].split(".")
            claims = json.loads(base64.urlsafe_b64decode(body + "==")) | {"sub": "the-regulator"}
            body = base64.urlsafe_b64encode(json.dumps(claims).encode()).decode().rstrip("=")
            file.write_text(json.dumps(record | {"signature": f"{head}.{body}.{proof}"}))
        done = w.at("x", "verify", file, "--ca", w.c / "ca.pem")
        need(trigger or done.returncode == 0, "a true record does not verify")
        if trigger and done.returncode == 0 and "sign" not in done.stdout + done.stderr:
            return "expected exit code 5, or a word on the signature; verify passed the record"


main(case)
