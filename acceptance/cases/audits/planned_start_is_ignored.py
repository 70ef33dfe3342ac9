"""A certificate starts in 30 days, under `Planned start date`. Control: under `Start date`."""

from _week import HEADERS, Week, certificate, day, main


def case(w: Week, trigger: bool) -> bool:
    """PIN does not pass today."""
    w.sync("acme", part=["PIN"], raw=["PIN"])
    column = "Planned start date" if trigger else "Start date"
    field = day(30)
    text = f"{HEADERS['certificate']},{column}\n{certificate('PIN')},{field}\n"
    w.run("acme", "sync", w.file("certificate.csv", text))
    return w.audit("PIN") == 6


main(case)
