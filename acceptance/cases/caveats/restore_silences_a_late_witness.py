"""B1840: after a restore, a node that has read a lost write and connects late no longer stops the peer.

Both of x's machines are rebuilt from the runbook's backups, which lack a revocation that z has read. z's nodes are off
until x serves. In the control they are running when x starts.
"""

import shutil

from _caveats import Site, door_with_a_pin, eventually, main, need


def case(trigger: bool) -> str | None:
    with Site(("x", "y", "z"), 4) as w:
        w.up()
        door_with_a_pin(w, "z", "x")
        need(w.at("x", "backup", w.top / "x.zip").returncode == 0, "no backup")
        w.stop_all("n0", "n1")
        for node in ("n0", "n1"):
            w.save(w.dir(node))
        w.up()
        w.add("x", revoked=[["PIN", "AS9100", "2024-01-01"]])
        need(w.form("z", "upstream?part=DOOR")["findings"] == 1, "z has not read the revocation")
        need(eventually(lambda: list(w.dir("n2").glob("witnessed/*")), 60), "z has no note")
        w.stop_all("n0", "n1", *(("n2", "n3") if trigger else ()))
        for node in ("n0", "n1"):
            w.put_back(w.dir(node))
            shutil.rmtree(w.dir(node) / "data/peers/x")
        w.cli("restore", w.top / "x.zip", w.dir("n0"))
        w.start("n0", "n1")
        need(eventually(lambda: w.has_met("n0"), 60), "the copies have not met")
        if trigger:
            w.start("n2", "n3")
            w.need("n2", "n3", peer="z")
        if eventually(lambda: "lost_writes" in str(w.call("x", "GET", "/health")), 30):
            return None
        w.at("x", "status")
        is_passed = w.at("z", "audit", "DOOR").returncode == 0
        return f"x serves without a write that a running node has read, and DOOR passes: {is_passed}"


main(case)
