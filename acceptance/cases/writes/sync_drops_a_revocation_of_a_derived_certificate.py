"""Where a rule gives the certificates, a sync drops a revocation that counts, with no flag. Control: the certificate is stored."""

from _writes import certificate, main, need


def case(acme, trigger):
    """the empty revoked.csv is refused, and LEAF stays a finding."""
    acme.add_rules(
        ".decl register(part: text, standard: text, expires: date, issued: date, number: text).\n"
        "certificate(P, S, Expires, Issued) :- register(P, S, Expires, Issued, _)."
    )
    acme.given(
        part=["LEAF"],
        raw=["LEAF"],
        certificate=[certificate("LEAF")] * (not trigger),
        revoked=["LEAF,AS9100,2026-03-01"],
        register=f"part,standard,expires,issued,number\n{certificate('LEAF')},C-17\n",
    )
    need(not acme.passes("LEAF"), "the revocation should count")
    acme.sync(revoked=[])
    return not acme.passes("LEAF")


main(case)
