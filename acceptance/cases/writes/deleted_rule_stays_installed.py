"""`rules install` exits with 0 and keeps the last own rule, if the file has deleted it."""

from _writes import Member, main


def case(acme: Member, trigger: bool) -> bool:
    """The install is refused, or the standard is withdrawn."""
    acme.add_rules('accepted("ISO9001").')
    (rules,) = acme.files({"rules.dl": acme.standard_rules() + ("" if trigger else '% accepted("ISO9001").\n')})
    return not acme.command("rules", "install", rules) or not acme.rows('?- accepted("ISO9001").')


if __name__ == "__main__":
    main(case)
