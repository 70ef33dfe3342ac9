"""`sync` drops the revocation of a non-member's part that is also in part.csv. Control: it is not in part.csv."""

from _week import certificate, day, main, need, site


def case(w, trigger):
    """the empty revoked.csv is refused without --allow-removals, and the door still fails."""
    w.sync(
        "acme",
        part=["DOOR"] + ["TAPE"] * trigger,
        bom=["DOOR,TAPE,Stickwell,1"],
        outside=["Stickwell"],
        certificate=[certificate("DOOR")],
        site_certificate=[site("Stickwell")],
        revoked=[f"TAPE,AS9100,{day(-3)}"],
    )
    need(w.audit("DOOR") == 6, "the revocation does not count")
    w.sync("acme", must=False, revoked=[])
    return w.audit("DOOR") == 6


main(case)
