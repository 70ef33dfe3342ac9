"""`expiring` misses a non-member's part whose standard the asker stops accepting. Control: the site certificate itself ends."""

from _week import certificate, day, main, need, site, standard_rules


def case(w, trigger):
    """`expiring DOOR 30` lists TAPE, which is a finding in 11 days."""
    w.install("acme", standard_rules() + f'accepted("ISO 9001") :- today <= {day(10)}.\n')
    w.sync(
        "acme",
        part=["DOOR"],
        bom=["DOOR,TAPE,Stickwell,1"],
        outside=["Stickwell"],
        certificate=[certificate("DOOR")],
        site_certificate=[site("Stickwell", "ISO 9001", 900 if trigger else 10)],
    )
    need(w.audit("DOOR") == 0 and w.audit("DOOR", "--today", day(11)) == 6, "the door should pass now, and fail then")
    return any(row["Part"] == "TAPE" for row in w.form("expiring", "DOOR", 30)[1])


main(case)
