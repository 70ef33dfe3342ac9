"""LEAF is revoked under AS9010, and the site's AS9100 certificate comes a night later. Control: in the same sync."""

from _week import Week, certificate, day, main, site


def case(w: Week, trigger: bool) -> bool:
    """one of the syncs is refused, so that DOOR does not pass."""
    w.sync("acme", part=["DOOR", "LEAF"], raw=["LEAF"], bom=["DOOR,LEAF,acme,1"], certificate=[certificate("DOOR")])
    revoked = [f"LEAF,AS9010,{day(-5)}"]
    if trigger:
        w.sync("acme", revoked=revoked, must=False)
    w.sync("acme", revoked=revoked, site_certificate=[site("acme")], must=False)
    return w.audit("DOOR") == 6


main(case)
