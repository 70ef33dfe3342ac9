"""A certificate is marked under `Withdrawn (do not use)`. Control: under `Withdrawn`."""

from _week import HEADERS, Week, certificate, main


def case(w: Week, trigger: bool) -> bool:
    """PIN does not pass."""
    w.sync("acme", part=["PIN"], raw=["PIN"])
    column = "Withdrawn (do not use)" if trigger else "Withdrawn"
    field = "X"
    text = f"{HEADERS['certificate']},{column}\n{certificate('PIN')},{field}\n"
    w.run("acme", "sync", w.file("certificate.csv", text))
    return w.audit("PIN") == 6


main(case)
