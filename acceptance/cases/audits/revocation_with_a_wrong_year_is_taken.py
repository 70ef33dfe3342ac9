"""A revocation whose year is mistyped, so that it ends nothing, is taken in silence. Control: the right day."""

from _week import certificate, day, main


def case(w, trigger):
    """the revocation is refused or warned of, or the pin fails."""
    w.sync("acme", part=["PIN"], raw=["PIN"], certificate=[certificate("PIN")])
    done = w.sync("acme", must=False, revoked=[f"PIN,AS9100,{'2072-01-08' if trigger else day(-1)}"])
    return "PIN" in done.stderr or w.audit("PIN") == 6


main(case)
