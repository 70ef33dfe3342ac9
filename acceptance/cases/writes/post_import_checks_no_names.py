"""POST /import takes a name that `peerlog import` refuses, and a revoked part passes. Control: the name is not padded."""

import json

from _writes import main, need, site


def case(acme, trigger):
    """a refusal, or DOOR stays a finding, since LEAF is revoked."""
    acme.given(
        part=["DOOR", "LEAF"],
        raw=["LEAF"],
        bom=["DOOR,LEAF,acme,1"],
        site_certificate=[site("acme")],
        revoked=["LEAF,AS9100,2026-03-01"],
    )
    leaf = "LEAF\u00a0" if trigger else "LEAF"
    parts = [{"id": "DOOR", "maker": "acme", "bill": [[leaf, "acme", 2]]}, {"id": leaf, "maker": "acme", "bill": []}]
    need(
        acme.http("POST", "/import", json.dumps({"products": [{"id": "DOOR", "parts": parts}]})) or trigger,
        "the control was refused",
    )
    return not acme.passes("DOOR")


main(case)
