"""`rules check` says "can be installed" of rules that reopen secret bills. Control: they keep the narrow export."""

from _week import edited, main, standard_rules


def case(w, trigger):
    """`rules check` and `rules install` agree, or the check speaks of --widen."""
    secret = (
        edited(standard_rules(), ".export source, component, status", ".export status")
        + ".export source, component to self.\n"
    )
    w.install("acme", secret)
    w.sync("acme", part=["PIN"], raw=["PIN"])
    rules = (standard_rules() if trigger else secret) + 'accepted("ISO 9001").\n'
    checked = w.run("acme", "rules", "check", w.file("rules.dl", rules))
    return (
        checked.returncode == w.install("acme", rules, must=False).returncode
        or "widen" in checked.stdout + checked.stderr
    )


main(case)
