"""A revocation comes while a sync respells its certificate's standard. Both are taken. Control: one after the other, in both orders."""

from _writes import certificate, csv, main

MANY = [f"P{number}" for number in range(200_000)]


def case(acme, trigger):
    """one of the two is refused, or else the revoked part is a finding."""
    parts = ["LEAF", "STEM"]
    acme.given(part=parts, raw=parts, standard=["AS9100D"], certificate=[certificate(part) for part in parts])

    def respell(*respelt):
        return acme.sync(
            part=parts + MANY,
            bom=[f"{part},LATCH,rivet-co,1" for part in MANY],
            certificate=[certificate(part, "AS9100D" if part in respelt else "AS9100") for part in parts + MANY],
        )

    def revoke(part):
        return acme.http("POST", "/facts/revoked", csv("revoked", [f"{part},AS9100,2026-03-01"]), "text/csv")

    if not trigger:
        return (
            respell("STEM")
            and not (revoke("STEM") and acme.passes("STEM"))
            and revoke("LEAF")
            and not (respell(*parts) and acme.passes("LEAF"))
        )
    _, revoked = acme.during(lambda: respell("LEAF"), lambda: revoke("LEAF"))
    return not (revoked and acme.passes("LEAF"))


main(case)
