"""A certificate has a past day under `Date (withdrawn)`, or a code that a legend explains. Control: no brackets."""

from _week import HEADERS, Week, certificate, day, main


def case(w: Week, trigger: bool) -> bool:
    """PIN passes on none of these files."""
    w.sync("acme", part=["PIN", "NUT"], raw=["PIN", "NUT"])
    exits = []
    for column, pin, nut in [
        ("Date (withdrawn)", day(-20), ""),
        ("Reason (if suspended)", "Fraud", ""),
        ("Code (1 = valid; 2 = suspended)", "2", "1"),
        ("Status (1 = blocked)", "1", "1"),
    ]:
        name = column if trigger else column.replace("(", "").replace(")", "")
        text = f"{HEADERS['certificate']},{name}\n{certificate('PIN')},{pin}\n{certificate('NUT')},{nut}\n"
        w.sync("acme", certificate=[])
        w.run("acme", "sync", w.file("certificate.csv", text))
        exits.append(w.audit("PIN"))
    return set(exits) == {6}


main(case)
