"""A certificate has a past day under `Actual end date`. Control: under `End date`."""

from _week import HEADERS, Week, certificate, day, main


def case(w: Week, trigger: bool) -> bool:
    """PIN passes on none of these files."""
    w.sync("acme", part=["PIN"], raw=["PIN"])
    exits = []
    for column in ["Actual end date", "Revised expiry date", "Expiry"] if trigger else ["End date"]:
        w.sync("acme", certificate=[])
        text = f"{HEADERS['certificate']},{column}\n{certificate('PIN')},{day(-3)}\n"
        w.run("acme", "sync", w.file("certificate.csv", text))
        exits.append(w.audit("PIN"))
    return set(exits) == {6}


main(case)
