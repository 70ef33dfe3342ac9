#!/usr/bin/env python3
"""Three seconds after its last load, a member installs its rules again. The control installs nothing."""

import time

from _caveats import Site, certificates, main, need


def case(trigger: bool) -> str | None:
    with Site() as w:
        w.up()
        synced = w.sync("x", part="id\nPIN\n", raw="part\nPIN\n", certificate=certificates("PIN"))
        need(synced.returncode == 0, "the sync failed")
        loaded = w.form("x", "upstream?part=PIN")["written_at"]["x"]
        time.sleep(3)
        if trigger:
            w.standard("x")
        told = w.form("x", "upstream?part=PIN")["written_at"]["x"]
        print(f"expected the time {loaded}; got {told}")
        return "an audit takes an install of rules for a load" if told != loaded else None


main(case)
