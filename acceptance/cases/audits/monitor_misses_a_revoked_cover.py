"""A waived non-member's part is revoked, and the digest says "no change". Control: the part is a member's."""

from _week import day, main, site


def case(w, trigger):
    """the second digest tells that TAPE has changed."""
    w.sync("rivet-co", part=["TAPE"], raw=["TAPE"], site_certificate=[site("rivet-co")])
    supplier = "Stickwell" if trigger else "rivet-co"
    w.sync(
        "acme",
        part=["DOOR"],
        bom=[f"DOOR,TAPE,{supplier},1"],
        outside=["Stickwell"],
        site_certificate=[site("acme"), site("Stickwell")],
        waiver=[f"TAPE,{supplier},until its certificate comes,quality,{day(200)}"],
    )
    w.monitor()
    w.sync("acme" if trigger else "rivet-co", revoked=[f"TAPE,AS9100,{day(-1)}"])
    return any(each["part"] == "TAPE" for each in w.monitor()["changes"])


main(case)
