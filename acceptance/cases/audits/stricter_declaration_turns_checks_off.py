"""Making `issued` obligatory turns all the checks of a load off, with no word. Control: the declaration is unchanged."""

from _week import certificate, day, edited, main, standard_rules


def case(w, trigger):
    """the empty revoked.csv is refused, and the pin still fails; or the install warns that the checks are off."""
    rules = edited(standard_rules(), "issued: date = 0001-01-01", "issued: date") if trigger else standard_rules()
    installed = w.install("acme", rules)
    w.sync("acme", part=["PIN"], raw=["PIN"], certificate=[certificate("PIN")], revoked=[f"PIN,AS9100,{day(-3)}"])
    w.sync("acme", must=False, revoked=[])
    return w.audit("PIN") == 6 or "check" in installed.stderr


main(case)
