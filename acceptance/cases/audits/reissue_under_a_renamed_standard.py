"""A revoked certificate and its reissue are both given as EN 9100. Control: the old one stays AS9100."""

from _week import Week, certificate, day, main


def case(w: Week, trigger: bool) -> bool:
    """the register is saved."""
    w.sync("acme", part=["SHIM"], certificate=[certificate("SHIM")], revoked=[f"SHIM,AS9100,{day(-5)}"])
    old = certificate("SHIM", "EN 9100" if trigger else "AS9100")
    return w.sync("acme", must=False, certificate=[old, certificate("SHIM", "EN 9100", issued=-2)]).returncode == 0


main(case)
