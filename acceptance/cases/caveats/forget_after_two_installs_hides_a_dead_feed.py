"""B1921: three seconds after its last load, a member installs its rules twice, and forgets the versions before the second.
The control installs them once. The retention is short only so that sweeps are frequent."""

import json
import time

from _caveats import Site, certificates, eventually, main, need


def written_at(w: Site) -> str | None:
    code, reply = w.http("n0", "x", "GET", "/forms/upstream?part=PIN", timeout=40)
    return json.loads(reply).get("written_at", {}).get("x") if code == 200 else None


def case(trigger: bool) -> str | None:
    with Site() as w:
        with open(w.dir("n0") / "node.conf", "a") as settings:
            settings.write("\nstore.retention = 80s\n")
        w.up()
        w.standard("x")
        synced = w.sync("x", part="id\nPIN\n", raw="part\nPIN\n", certificate=certificates("PIN"))
        need(synced.returncode == 0, "the sync failed")
        loaded = need(eventually(lambda: written_at(w), 60), "no time is given")
        time.sleep(3)
        for _ in range(2 if trigger else 1):
            w.standard("x")
        need(w.call("x", "POST", "/forget", {"before": w.status("n0")["version"]})[0] == 200, "nothing was forgotten")
        if eventually(lambda: (written_at(w) or loaded) > loaded, 25):
            return f"the facts were loaded at {loaded}, and an audit dates them {written_at(w)}"
        return None


main(case)
