#!/usr/bin/env python3
"""Three seconds after its last load, a member installs its rules again. The control installs nothing."""

import json
import time

from _caveats import Site, certificates, eventually, main, need


def written_at(w: Site, node: str) -> str | None:
    code, reply = w.http(node, "x", "GET", "/forms/upstream?part=PIN", timeout=40)
    return json.loads(reply).get("written_at", {}).get("x") if code == 200 else None


def times_at_each_copy(w: Site) -> list[str]:
    return [need(eventually(lambda at=node: written_at(w, at), 60), f"{node} gives no time") for node in ("n0", "n1")]


def case(trigger: bool) -> str | None:
    with Site() as w:
        w.up()
        w.standard("x")
        synced = w.sync("x", part="id\nPIN\n", raw="part\nPIN\n", certificate=certificates("PIN"))
        need(synced.returncode == 0, "the sync failed")
        loaded = times_at_each_copy(w)
        time.sleep(3)
        if trigger:
            w.standard("x")
        told = times_at_each_copy(w)
        print(f"expected the times {loaded}; got {told}")
        return "an audit takes an install of rules for a load" if max(told) > max(loaded) else None


main(case)
