"""A revocation that ends nothing is taken if an expired certificate has its spelling. Control: the register has no expired one."""

from _week import certificate, day, main


def case(w, trigger):
    """the revocation is refused, since it ends nothing, or the pin fails."""
    old = [certificate("PIN", "AS9100", -1500, -401)] if trigger else []
    w.sync("acme", part=["PIN"], raw=["PIN"], standard=["AS9100D"], certificate=old + [certificate("PIN", "AS9100D")])
    done = w.sync("acme", must=False, revoked=[f"PIN,AS9100,{day(-1)}"])
    return done.returncode == 2 or w.audit("PIN") == 6


main(case)
