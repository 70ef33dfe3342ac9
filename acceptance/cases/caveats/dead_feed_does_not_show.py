#!/usr/bin/env python3
"""Looks for the time of a supplier's last load in a form's answer, plain, signed or profiled, and for any field of a
question that could ask for it. The control looks for the supplier's version."""

import json
import re

from _caveats import Site, door_with_a_pin, main, need


def case(trigger):
    with Site(("x", "y")) as w:
        w.up()
        door_with_a_pin(w, "x", "y")
        code, reply = w.call(
            "x", "POST", "/query", {"form": "upstream", "parameters": {"part": "DOOR"}, "sign": True, "profile": True}
        )
        need(code == 200, reply)
        verdict = json.loads(reply.splitlines()[-1])
        if not trigger:
            return None if "y" in verdict["versions"] else "no version"
        rest = json.dumps({name: value for name, value in verdict.items() if name not in ("asked_at", "signature")})
        from urllib.request import ProxyHandler, build_opener

        api = json.load(build_opener(ProxyHandler({})).open(f"http://127.0.0.1:{w.port['n0']}/openapi.json"))
        fields = list(api["components"]["schemas"]["Question"]["properties"])
        print("expected a time for y; got", rest, "\nand a question's fields are", fields)
        if not re.search(r"\d\dT\d\d:\d\d", rest) and not re.search(r"load|writ|fresh|feed", " ".join(fields)):
            return "no answer can say when a member last loaded its data"


main(case)
