"""`rules upgrade` comments out a statement that shares its line with one that the member struck out. Control: nothing is struck out."""

from _week import certificate, day, edited, main, need, standard_rules


def case(w, trigger):
    """the revoked pin still fails after the upgrade."""
    rules = standard_rules("0.2.0")
    if trigger:  # This member does not recognise EN 9100.
        for fact in [
            'accepted("EN 9100").',
            'same_standard("AS9100", "EN 9100").',
            'same_standard("EN 9100", "AS9100").',
            'same_standard("EN 9100", "JIS Q 9100").',
            'same_standard("JIS Q 9100", "EN 9100").',
        ]:
            rules = edited(rules, fact, "")
    w.install("acme", rules)
    w.sync("acme", part=["PIN"], raw=["PIN"], certificate=[certificate("PIN")], revoked=[f"PIN,JIS Q 9100,{day(-3)}"])
    need(w.audit("PIN") == 6, "the revocation does not count")
    w.run("acme", "rules", "upgrade")
    return w.audit("PIN") == 6


main(case)
