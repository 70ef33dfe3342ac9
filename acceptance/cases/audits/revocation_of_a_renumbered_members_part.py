"""A buyer revokes a member's part, under its own number for it. Control: under the maker's."""

from _week import Week, day, main, site


def case(w: Week, trigger: bool) -> bool:
    """the revocation is refused, or DOOR fails."""
    w.sync("rivet-co", part=["PIN"], raw=["PIN"], site_certificate=[site("rivet-co")])
    w.file("makers.csv", "part,maker_part\n500120,PIN\n")
    mapping = ["--map", w.file("erp.conf", "parts.file = makers.csv")]
    pin = "500120" if trigger else "PIN"
    files = {"part": ["DOOR", pin], "site_certificate": [site("acme")], "bom": [f"DOOR,{pin},rivet-co,1"]}
    w.sync("acme", *mapping, **files)
    done = w.sync("acme", *mapping, must=False, revoked=[f"{pin},AS9100,{day(-3)}"], **files)
    return done.returncode == 2 or w.audit("DOOR") == 6


main(case)
