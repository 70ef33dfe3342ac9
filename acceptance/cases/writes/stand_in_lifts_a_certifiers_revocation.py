"""A sync moves a revocation to a day before a certifier's certificate was issued."""

from _writes import Member, main


def case(acme: Member, trigger: bool) -> bool:
    """LATCH stays revoked, since removals were not allowed."""
    acme.add_rules('certificate(P, S, Until, From) :- part(P), certificate_of@"rivet-co"(P, S, From, Until).')
    acme.given(part=["LATCH"], raw=["LATCH"], revoked=["LATCH,AS9100,2025-03-01"])
    acme.sync(revoked=[f"LATCH,AS9100,{2015 if trigger else 2025}-03-02"])
    return not acme.passes("LATCH")


if __name__ == "__main__":
    main(case)
