"""A revoked part's first own certificate is loaded with a new site certificate. Control: it is loaded alone."""

from _week import Week, certificate, day, main, site


def case(w: Week, trigger: bool) -> bool:
    """the load is saved."""
    w.sync("acme", part=["PIN"], raw=["PIN"], site_certificate=[site("acme")], revoked=[f"PIN,AS9100,{day(-100)}"])
    sites = {"site_certificate": [site("acme", "ISO 9001")]} if trigger else {}
    return w.sync("acme", verb="load", must=False, certificate=[certificate("PIN", issued=-5)], **sites).returncode == 0


main(case)
