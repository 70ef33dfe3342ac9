"""A rule takes certificates from a table that is loaded with a later day of issue. Control: it is synced."""

from _week import Week, certificate, day, main, standard_rules

RULES = """
.decl register(part: text, standard: text, last: date, first: date).
certificate(P, S, Last, First) :- register(P, S, Last, First).
"""


def case(w: Week, trigger: bool) -> bool:
    """PIN does not pass, until the old row stands beside the new one."""
    old, redated = certificate("PIN"), certificate("PIN", issued=-5)

    def send(verb: str, *rows: str) -> None:
        w.run("acme", verb, w.file("register.csv", "\n".join(["part,standard,last,first", *rows, ""])))

    w.install("acme", standard_rules() + RULES)
    send("sync", old)
    w.sync("acme", part=["PIN"], raw=["PIN"], revoked=[f"PIN,AS9100,{day(-100)}"])
    send("load" if trigger else "sync", redated)
    is_revoked = w.audit("PIN") == 6
    send("load", old, redated)
    return is_revoked and w.audit("PIN") == 0


main(case)
