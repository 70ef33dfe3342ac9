"""`expiring` takes a negative period, and gives the all-clear. Control: 5 days."""

from _week import certificate, main


def case(w, trigger):
    """the period is refused, or the pin, whose certificate ends today, is listed."""
    w.sync("acme", part=["PIN"], raw=["PIN"], certificate=[certificate("PIN", until=0)])
    code, rows = w.form("expiring", "PIN", -5 if trigger else 5)
    return code == 2 or len(rows) == 1


main(case)
