"""A misspelt revocation is taken if it comes a night before its certificate."""

from _writes import Member, certificate, main


def case(acme: Member, trigger: bool) -> bool:
    """DOOR does not pass."""
    acme.given(part=["DOOR", "WING"], raw=["DOOR"], certificate=[certificate("WING")])
    revoked = ["DOOR,AS9010,2025-03-01"]
    if trigger:
        acme.sync(revoked=revoked)
    acme.sync(revoked=revoked, certificate=[certificate("WING"), certificate("DOOR")])
    return not acme.passes("DOOR")


if __name__ == "__main__":
    main(case)
