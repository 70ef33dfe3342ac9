"""A certificate has a past day under `Date (termination)`. Control: under `Termination date`."""

from _week import HEADERS, Week, certificate, day, main


def case(w: Week, trigger: bool) -> bool:
    """PIN does not pass."""
    w.sync("acme", part=["PIN"], raw=["PIN"])
    column = "Date (termination)" if trigger else "Termination date"
    rows = f"{HEADERS['certificate']},{column}\n{certificate('PIN')},{day(-3)}\n"
    w.run("acme", "sync", w.file("certificate.csv", rows))
    return w.audit("PIN") == 6


main(case)
