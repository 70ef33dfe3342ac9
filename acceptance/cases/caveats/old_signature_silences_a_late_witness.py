"""B1920: a signature for an earlier loss excuses a later one, if the nodes' folders were copied before it.

x once lost a write, and its owner signed for that. Later x revokes PIN, z reads that, and both of x's machines are rebuilt
from a backup that lacks it. z's nodes are off until x serves. In the control, the folders were copied after the signature.
"""

import shutil

from _caveats import Site, door_with_a_pin, eventually, main, need

OWN = ("n0", "n1")


def restore(w: Site) -> None:
    for node in OWN:
        shutil.rmtree(w.dir(node) / "data/peers/x")
    w.cli("restore", w.top / "x.zip", w.dir("n0"))


def copy_folders(w: Site) -> None:
    w.stop_all(*OWN)
    for node in OWN:
        w.save(w.dir(node))
    w.up()


def case(trigger: bool) -> str | None:
    with Site(("x", "y", "z"), 4) as w:
        w.up()
        door_with_a_pin(w, "z", "x")
        if trigger:
            copy_folders(w)
        need(w.at("x", "backup", w.top / "x.zip").returncode == 0, "no backup")
        w.add("x", part=[["GIVEN-UP"]])
        w.stop_all(*OWN)
        restore(w)
        w.start(*OWN)
        w.go_on(*OWN)
        w.need(*OWN)
        w.add("x", part=[["KEPT"]])
        if not trigger:
            copy_folders(w)
        (w.top / "x.zip").unlink()
        need(w.at("x", "backup", w.top / "x.zip").returncode == 0, "no second backup")

        w.add("x", revoked=[["PIN", "AS9100", "2024-01-01"]])
        need(w.form("z", "upstream?part=DOOR")["findings"] == 1, "z has not read the revocation")
        need(eventually(lambda: list(w.dir("n2").glob("witnessed/*")), 60), "z has no note")
        w.stop_all(*OWN, "n2", "n3")
        for node in OWN:
            w.put_back(w.dir(node))
        restore(w)
        for node in OWN:
            w.install(node)  # Any node that runs would hand it the directory.
        w.start(*OWN)
        need(eventually(lambda: w.has_met("n0"), 60), "the copies have not met")
        w.start("n2", "n3")
        w.need("n2", "n3", peer="z")
        if eventually(lambda: "lost_writes" in str(w.call("x", "GET", "/health")), 30):
            return None
        w.at("x", "status")
        is_passed = w.at("z", "audit", "DOOR").returncode == 0
        return f"x serves without a write that a running node has read, and DOOR passes: {is_passed}"


main(case)
