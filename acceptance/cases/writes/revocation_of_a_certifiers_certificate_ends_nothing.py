"""A member asks a certifier for its certificates, by a rule for `certificate_of`. Its revocation is taken, and ends nothing. Control: a rule for `certificate`."""

from _writes import main, need


def case(acme, trigger):
    """the revocation is refused or warned of, or LEAF is a finding."""
    certifier = acme.other("rivet-co")
    rules = (
        certifier.standard_rules()
        + ".decl granted(part: text, standard: text, first: date, last: date).\n.export granted.\n"
    )
    need(
        certifier.command("rules", "install", "--widen", *certifier.files({"rules.dl": rules})),
        "the rules were refused",
    )
    certifier.given(granted="part,standard,first,last\nLEAF,AS9100,2024-01-01,2099-12-31\n")
    head = "certificate_of(P, S, From, Until)" if trigger else "certificate(P, S, Until, From)"
    acme.add_rules(f'{head} :- granted@"rivet-co"(P, S, From, Until).')
    acme.given(part=["LEAF"], raw=["LEAF"])
    need(acme.passes("LEAF"), "LEAF should pass")
    is_silent = acme.load(revoked=["LEAF,AS9100,2026-03-01"]) and "warning" not in acme.said.lower()
    return not (is_silent and acme.passes("LEAF"))


main(case)
