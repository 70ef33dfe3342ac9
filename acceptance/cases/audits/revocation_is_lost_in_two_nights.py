"""A revocation leaves unguarded while the site certificate has lapsed, and the renewal then covers the part. Control: no lapse."""

from _week import day, main, site


def case(w, trigger):
    """the pin still fails, since a revocation ends even later site certificates, and nobody gave --allow-removals."""
    w.sync(
        "acme",
        part=["PIN"],
        raw=["PIN"],
        site_certificate=[site("acme", until=-1 if trigger else 1)],
        revoked=[f"PIN,AS9100,{day(-20)}"],
    )
    w.sync("acme", must=False, revoked=[])
    w.sync("acme", must=False, site_certificate=[f"acme,AS9100,SC-2,Skycert,{day(0)},{day(1000)}"])
    return w.audit("PIN") == 6


main(case)
