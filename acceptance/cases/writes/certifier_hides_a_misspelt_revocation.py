"""Where a rule takes certificates from a certifier, a revocation is taken whatever its standard."""

from _writes import Member, main


def case(acme: Member, trigger: bool) -> bool:
    """A refusal, or an audit that does not pass."""
    acme.add_rules('certificate(P, S, Until, From) :- part(P), certificate_of@"rivet-co"(P, S, From, Until).')
    acme.given(part=["LATCH"], raw=["LATCH"])
    standard = "AS9100D" if trigger else "AS9100"
    return not (acme.load(revoked=[f"LATCH,{standard},2025-03-01"]) and acme.passes("LATCH"))


if __name__ == "__main__":
    main(case)
