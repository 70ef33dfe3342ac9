"""A revoked certificate is loaded again with a later day of issue. Control: it is synced."""

from _week import Week, certificate, day, main


def case(w: Week, trigger: bool) -> bool:
    """PIN does not pass."""
    w.sync("acme", part=["PIN"], raw=["PIN"], certificate=[certificate("PIN")], revoked=[f"PIN,AS9100,{day(-100)}"])
    w.sync("acme", verb="load" if trigger else "sync", certificate=[certificate("PIN", issued=-5)], must=False)
    return w.audit("PIN") == 6


main(case)
