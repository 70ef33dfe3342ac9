"""As B1930, but a rule derives the site certificate. Control: it has another last day."""

from _week import Week, certificate, day, main, standard_rules

RULES = """
.decl approval(standard: text, first: date, last: date).
site_certificate("acme", S, "SC-1", "Skycert", First, Last) :- approval(S, First, Last).
"""


def case(w: Week, trigger: bool) -> bool:
    """PIN does not pass."""
    w.install("acme", standard_rules() + RULES)
    approvals = f"standard,first,last\nAS9100,{day(-400)},{day(900 if trigger else 800)}\n"
    w.run("acme", "sync", w.file("approval.csv", approvals), must=True)
    w.sync("acme", part=["PIN"], raw=["PIN"], certificate=[certificate("PIN")], revoked=[f"PIN,AS9100,{day(-100)}"])
    w.sync("acme", must=False, certificate=[certificate("PIN", issued=-5)])
    return w.audit("PIN") == 6


main(case)
