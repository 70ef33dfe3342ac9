"""An audit that pins only the asker, at its latest version, passes where the same audit without the pin fails (P20, P138).

The supplier's part that fails is written after boltco has joined, so no state ever gave that pass.
With --control, the asker writes once more after the joining, and that version is pinned.
"""

import json

from _ops import TRIGGER, Site, main, need
from world import eventually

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
    with Site(peers=("acme", "forge")) as w:
        w.up()
        standard = w.cli("rules", "standard").stdout
        w.rules("n0", standard, "acme")
        w.rules("n1", standard, "forge")
        put(w, "n1", "forge", **with_bolts("LATCH"))
        version = put(w, "n0", "acme", **made("WING"), bom=[["WING", "HINGE", "forge", 1]])
        admit_boltco(w)
        put(w, "n1", "forge", **made("HINGE"), bom=[["HINGE", "BOLT", "boltco", 2]])
        if not TRIGGER:
            version = put(w, "n0", "acme", standard=[["ISO 9001"]])
        need("member_in_outside" in w.at("acme", "audit", "WING", must=False).stdout, "the plain audit has no finding")
        pinned = w.at("acme", "audit", "WING", "--as-of", f"acme={version}", must=False)
        need(pinned.returncode in (0, 6), pinned.stderr)
        return f"with acme at its latest version:\n{pinned.stdout}{pinned.stderr}" if pinned.returncode == 0 else None


main(case)
