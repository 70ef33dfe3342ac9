"""A revoked certificate is written again with a later day of issue. Control: it is loaded from a file."""

from contextlib import suppress

from _week import Week, certificate, day, main
from cluster import Refused


def case(w: Week, trigger: bool) -> bool:
    """PIN does not pass."""
    w.sync("acme", part=["PIN"], raw=["PIN"], certificate=[certificate("PIN")], revoked=[f"PIN,AS9100,{day(-100)}"])
    redated = certificate("PIN", issued=-5)
    if trigger:
        with suppress(Refused):
            w.cluster.write("acme", add={"certificate": [redated.split(",")]})
    else:
        w.sync("acme", verb="load", certificate=[redated], must=False)
    return w.audit("PIN") == 6


main(case)
