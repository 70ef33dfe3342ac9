"""An extra column `Certification end` repeats the last day. Control: it is called `End date`."""

from _week import HEADERS, Week, certificate, day, main


def case(w: Week, trigger: bool) -> bool:
    """PIN passes, once the mapping ignores that column."""
    w.sync("acme", part=["PIN"], raw=["PIN"])
    column = "Certification end" if trigger else "End date"
    field = day(900)
    text = f"{HEADERS['certificate']},{column}\n{certificate('PIN')},{field}\n"
    w.sync_as_advised(w.file("certificate.csv", text))
    return w.audit("PIN") == 0


main(case)
