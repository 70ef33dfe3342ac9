"""In POST /load, a section that replaces one bill lets another section add a second quantity to a stored line. Control: no such section."""

import json

from _writes import main, site


def case(acme, trigger):
    """a refusal, so that DOOR has 20 latches, or else 24. It never has 44."""
    acme.given(
        part=["DOOR", "HATCH"],
        bom=["DOOR,LATCH,rivet-co,20", "HATCH,LATCH,rivet-co,1"],
        site_certificate=[site("acme")],
    )
    lines = [
        {"relation": "bom", "mode": "replace", "where": {"assembly": "HATCH"}},
        ["HATCH", "LATCH", "rivet-co", 2],
    ] * trigger
    lines += [{"relation": "bom", "mode": "add"}, ["DOOR", "LATCH", "rivet-co", 24], {"end": True}]
    acme.http("POST", "/load", "\n".join(map(json.dumps, lines)), "application/x-ndjson")
    return acme.total("DOOR", "LATCH") in (20, 24)


main(case)
