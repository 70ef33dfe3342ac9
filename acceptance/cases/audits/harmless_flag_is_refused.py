"""Every certificate has No under `ITAR`. Control: that column is blank."""

from _week import HEADERS, Week, certificate, main


def case(w: Week, trigger: bool) -> bool:
    """PIN passes, once the mapping ignores that column."""
    w.sync("acme", part=["PIN"], raw=["PIN"])
    column = "ITAR"
    field = "No" if trigger else ""
    text = f"{HEADERS['certificate']},{column}\n{certificate('PIN')},{field}\n"
    w.sync_as_advised(w.file("certificate.csv", text))
    return w.audit("PIN") == 0


main(case)
