"""A member respells a standard in its rules, by dropping a space. Control: by a hyphen."""

from _week import Week, certificate, edited, main, standard_rules


def case(w: Week, trigger: bool) -> bool:
    """the edited rules are installed, and PIN passes."""
    name = "EN9100" if trigger else "EN-9100"
    w.sync("acme", part=["PIN"], raw=["PIN"], certificate=[certificate("PIN", name)])
    rules = w.file("rules.dl", edited(standard_rules(), "EN 9100", name))
    done = w.run("acme", "rules", "install", "--widen", rules)
    return done.returncode == 0 and w.audit("PIN") == 0


main(case)
