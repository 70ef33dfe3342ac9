"""A certificate has a past `Date of termination`. Control: a past `Termination date`."""

from _week import HEADERS, Week, certificate, day, main


def case(w: Week, trigger: bool) -> bool:
    """PIN does not pass."""
    w.sync("acme", part=["PIN"], raw=["PIN"])
    header = f"{HEADERS['certificate']},{'Date of termination' if trigger else 'Termination date'}"
    w.run("acme", "sync", w.file("certificate.csv", f"{header}\n{certificate('PIN')},{day(-5)}\n"))
    return w.audit("PIN") == 6


main(case)
