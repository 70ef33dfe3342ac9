"""The monitor misses a new member's recall, since it asks for the recalls with that member at version 0 (P378, P112).

boltco has joined. forge still lists it in `outside`. acme has shipped a FLAP, no longer a product, with boltco's NUT.
With --control, forge buys nothing from boltco.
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
    day = "2026-01-04"
    with Site(peers=("acme", "forge")) as w:
        w.up()
        standard = w.cli("rules", "standard").stdout
        w.rules("n0", standard, "acme")
        w.rules("n1", standard, "forge")
        put(w, "n1", "forge", **(with_bolts("HINGE") if TRIGGER else made("HINGE") | {"raw": [["HINGE"]]}))
        put(w, "n0", "acme", **made("WING"), product=[["WING"]], bom=[["WING", "HINGE", "forge", 1]])
        owner = admit_boltco(w)
        for node in ("new-a", "new-b"):
            w.install(node, everything=True)
        w.start("new-a", "new-b")
        token = eventually(lambda: w.cli("owner", "token", owner, "--ca", w.auth / "ca.pem", must=False).stdout, 90)
        need(token, "boltco has no token")
        w.peers["boltco"] = {"owner_token": token.strip()}
        w.need("new-a", "new-b", peer="boltco")
        w.rules("new-a", standard, "boltco")
        put(w, "new-a", "boltco", **made("NUT"), raw=[["NUT"]])
        put(
            w,
            "n0",
            "acme",
            **made("FLAP"),
            bom=[["FLAP", "NUT", "boltco", 1]],
            lot_input=[["FLAP", "SN-1", "NUT", "boltco", "L-1"]],
            shipment=[["FLAP", "SN-1", "airline", day]],
        )
        put(w, "new-a", "boltco", notice=[["N-1", "NUT", "boltco", "L-1", "crack", day]])
        need("N-1" in w.at("acme", "recalls", must=False).stdout, "`peerlog recalls` does not find the notice")
        digest = w.at("acme", "monitor", "--state", w.top / "monitor").stdout
        if "N-1" not in digest:
            return f"the monitor exits with 0, and says nothing of the recall:\n{digest}"
        return None


main(case)
