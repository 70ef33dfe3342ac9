"""A buyer's revocation of a member's part ends nothing, and is taken if the buyer vouches for anyone. Control: it vouches for nobody."""

from _week import certificate, day, main, site


def case(w, trigger):
    """the revocation is refused, since it ends nothing, or the door fails."""
    w.sync("rivet-co", part=["PIN"], raw=["PIN"], certificate=[certificate("PIN")])
    w.sync(
        "acme",
        part=["DOOR"],
        bom=["DOOR,PIN,rivet-co,1"],
        certificate=[certificate("DOOR")],
        outside=["Stickwell"],
        site_certificate=[site("Stickwell")] * trigger,
    )
    done = w.sync("acme", must=False, revoked=[f"PIN,AS9100,{day(-1)}"])
    return done.returncode == 2 or w.audit("DOOR") == 6


main(case)
