"""A site certificate starts in 30 days, under `Valid since`. Control: under `Valid from`."""

from _week import HEADERS, Week, day, main, site


def case(w: Week, trigger: bool) -> bool:
    """PIN does not pass today."""
    w.sync("acme", part=["PIN"], raw=["PIN"])
    header = f"{HEADERS['site_certificate']},Valid {'since' if trigger else 'from'}"
    w.run("acme", "sync", w.file("site_certificate.csv", f"{header}\n{site('acme')},{day(30)}\n"))
    return w.audit("PIN") == 6


main(case)
