"""A certificate has `Double-ended stud` under `Nomenclature`. Control: `Threaded stud`."""

from _week import HEADERS, Week, certificate, main


def case(w: Week, trigger: bool) -> bool:
    """PIN passes, once the mapping ignores that column."""
    w.sync("acme", part=["PIN"], raw=["PIN"])
    column = "Nomenclature"
    field = "Double-ended stud" if trigger else "Threaded stud"
    text = f"{HEADERS['certificate']},{column}\n{certificate('PIN')},{field}\n"
    w.sync_as_advised(w.file("certificate.csv", text))
    return w.audit("PIN") == 0


main(case)
