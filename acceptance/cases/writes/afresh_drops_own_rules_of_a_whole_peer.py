"""`rules install --afresh` is taken at a peer that has lost nothing. Its facts stay, and its own rules go. Control: no --afresh."""

from _writes import main, need, site


def case(acme, trigger):
    """a refusal, or the member's own rule stays, since --discard-own-rules was not given."""
    acme.add_rules('revoked("LEAF", "AS9100", 2026-03-01) :- part("LEAF").')
    acme.given(part=["LEAF"], raw=["LEAF"], site_certificate=[site("acme")])
    need(not acme.passes("LEAF"), "the own rule should revoke LEAF")
    acme.command("rules", "install", *["--afresh"] * trigger, *acme.files({"standard.dl": acme.standard_rules()}))
    return not acme.passes("LEAF")


main(case)
