"""A file of bills that is just the start of the last one is taken, if the last one changed nothing (interface, section 7).

The second night's file has the same lines in another order, so its end is not kept.
With --control, that night also has a new quantity.
"""

from _lots import files, main, notice


def night(*parts, pins=1):
    return files(
        part=["DOOR"],
        product=["DOOR"],
        raw=["SKIN", "BOLT", "PIN"],
        outside=["Alder"],
        bom=[f"DOOR,{part},Alder,{pins if part == 'PIN' else 1}" for part in parts],
        notice=[notice("PIN", "Alder", "*")],
    )


def steps(acme, _rivet, trigger):
    acme.given(night("SKIN", "PIN", "BOLT"))
    acme.given(night("SKIN", "BOLT", "PIN", pins=1 if trigger else 2))
    return not acme.run(night("SKIN", "BOLT")) or acme.finds("recalls", why="DOOR still holds PIN")


main(steps)
