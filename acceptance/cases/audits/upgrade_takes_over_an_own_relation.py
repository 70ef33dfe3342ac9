"""`rules upgrade` gives a member's own table `standard` the new rules' meaning. Control: its column has another name."""

from _week import certificate, main, need, standard_rules


def case(w, trigger):
    """the upgrade is refused, since the new rules use that name, or the pin still fails."""
    column = "name" if trigger else "title"
    w.install(
        "acme",
        standard_rules("0.1.0")
        + f"""
    % Every standard that we have heard of, to find slips in the register.
    .decl standard({column}: text).
    misspelt(P, S) :- certificate(P, S, _, _), not standard(S).
    """,
    )
    w.sync("acme", part=["PIN"], raw=["PIN"], certificate=[certificate("PIN", "ISO 14001")])
    w.run("acme", "sync", w.file("standard.csv", f"{column}\nAS9100\nISO 14001\n"), must=True)
    need(w.audit("PIN") == 6, "the standard is accepted already")
    w.run("acme", "rules", "upgrade")
    return w.audit("PIN") == 6


main(case)
