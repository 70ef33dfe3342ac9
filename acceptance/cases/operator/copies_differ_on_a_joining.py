"""A failed audit is repeated as a pass at the peer's other copy, and `verify` calls its record false (P20, P98).

A supplier joins between the upgrades of the peer's two nodes. Both run this release when the audit is made.
With --control, both are upgraded before it joins.
"""

import json

from _ops import TRIGGER, Site, main, need
from releases import RELEASE_0_4_0, launcher_of
from world import NEW, eventually

FOREVER = "2099-01-01"


def put(w, node, peer, **tables):
    code, reply = w.http(node, peer, "POST", "/facts", {"add": tables})
    need(code == 200, reply)
    return json.loads(reply)["version"]


def made(part):
    return {"part": [[part]], "certificate": [[part, "AS9100", FOREVER]]}


def with_bolts(part):
    """An assembly with a part from the non-member boltco, whose site certificate its buyer shows."""
    return made(part) | {
        "bom": [[part, "BOLT", "boltco", 4]],
        "raw": [["BOLT"]],
        "outside": [["boltco"]],
        "site_certificate": [["boltco", "AS9100", "1", "Skycert", "2020-01-01", FOREVER]],
    }


def admit_boltco(w):
    requests = [w.request(node, "boltco") for node in ("new-a", "new-b")]
    owner = w.c / "owners" / "boltco"
    w.cli("owner", "place", owner, "boltco", "--primary", requests[0], "--replica", requests[1])
    w.cli("authority", "admit", w.auth, *requests, owner / "placement.txt", "--shared-host")
    w.install("n0")
    for node in ("n0", "n1"):
        need(eventually(lambda at=node: "boltco" in w.http(at, "acme", "GET", "/members")[1], 60), "no news of boltco")
    return owner


def case():
    with Site(peers=("acme",), launcher=launcher_of(RELEASE_0_4_0)) as w:
        w.up()
        w.rules("n0", w.cli("rules", "standard").stdout, "acme")
        put(w, "n0", "acme", **with_bolts("WING"))
        w.restart("n1", NEW)
        if not TRIGGER:
            w.restart("n0", NEW)
        admit_boltco(w)
        if TRIGGER:
            w.restart("n0", NEW)
        w.launcher, record = NEW, w.top / "record.json"
        need(w.at("acme", "audit", "WING", "--record", record, must=False).returncode == 6, "the audit does not fail")
        w.at("acme", "verify", record)
        w.stop("n0")
        verified = w.at("acme", "verify", record, must=False)
        need(verified.returncode in (0, 5), verified.stderr)
        return f"at the replica:\n{verified.stdout}" if verified.returncode else None


main(case)
