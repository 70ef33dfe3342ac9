"""A certificate's line is valid for five more days. Control: it expires then too."""

from _week import Week, day, main


def case(w: Week, trigger: bool) -> bool:
    """the sync is refused, or `expiring` tells of PIN."""
    w.sync("acme", part=["PIN"], raw=["PIN"])
    papers = w.file(
        "certificate.csv", f"part,standard,expires,Valid to\nPIN,AS9100,{day(900 if trigger else 5)},{day(5)}\n"
    )
    done = w.run("acme", "sync", papers, "--map", w.file("erp.conf", 'certificate.columns.valid_to = "Valid to"'))
    return done.returncode == 2 or [row["Part"] for row in w.form("expiring", "PIN", 30)[1]] == ["PIN"]


main(case)
