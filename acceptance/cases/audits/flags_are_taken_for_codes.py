"""Certificates have Y and N under `Plant (in scope)`. Control: under `Plant in scope`."""

from _week import HEADERS, Week, certificate, main


def case(w: Week, trigger: bool) -> bool:
    """PIN does not pass."""
    w.sync("acme", part=["NUT", "PIN"], raw=["NUT", "PIN"])
    column = "Plant (in scope)" if trigger else "Plant in scope"
    text = f"{HEADERS['certificate']},{column}\n{certificate('NUT')},Y\n{certificate('PIN')},N\n"
    w.run("acme", "sync", w.file("certificate.csv", text))
    return w.audit("PIN") == 6


main(case)
