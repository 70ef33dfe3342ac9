"""Installing the standard rules from a file with CR LF drops the member's own rules. Control: the file has LF."""

from _week import day, main, need, standard_rules


def case(w, trigger):
    """without --discard-own-rules the member's rule stays, and the pin still fails."""
    w.install("acme", standard_rules() + 'revoked(P, "AS9100", 2026-06-01) :- part(P), starts_with(P, "PIN").\n')
    w.sync("acme", part=["PIN"], raw=["PIN"], certificate=[f"PIN,AS9100,{day(900)},2025-01-01"])
    need(w.audit("PIN") == 6, "the member's rule does not count")
    w.install("acme", standard_rules().replace("\n", "\r\n" if trigger else "\n"), must=False)
    return w.audit("PIN") == 6


main(case)
