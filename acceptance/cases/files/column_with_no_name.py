"""A column that has values and no name, as under a merged heading, is ignored without a word."""

from _supplier import main


def steps(acme, trigger):
    acme.may_refuse = True  # The control is refused too, which is right.
    acme.tries(
        {"certificate.csv": f"part,standard,{'' if trigger else 'Status'},expires\nDOOR,AS9100,withdrawn,2099-12-31\n"}
    )
    acme.say("expected: a refusal, or at least a word on the third column")
    return acme.refused or "column" in acme.said


if __name__ == "__main__":
    main(steps)
