"""A certificate has N under `Active (N = expired)`. Control: under `Active`."""

from _week import HEADERS, Week, certificate, main


def case(w: Week, trigger: bool) -> bool:
    """PIN does not pass."""
    w.sync("acme", part=["PIN"], raw=["PIN"])
    column = "Active (N = expired)" if trigger else "Active"
    field = "N"
    text = f"{HEADERS['certificate']},{column}\n{certificate('PIN')},{field}\n"
    w.run("acme", "sync", w.file("certificate.csv", text))
    return w.audit("PIN") == 6


main(case)
