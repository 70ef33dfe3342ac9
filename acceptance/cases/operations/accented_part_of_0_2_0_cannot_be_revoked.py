"""B1355: after an upgrade, no revocation ends the certificate of a part that 0.2.0 stored with a combining accent.

In the control the part's name has the same letter in one piece.
"""

from _operations import Site, main, standard_rules
from releases import RELEASE_0_2_0, launcher_of


def case(trigger: bool) -> str | None:
    part = "DU\u0308SE" if trigger else "D\u00dcSE"
    with Site(launcher=launcher_of(RELEASE_0_2_0)) as w:
        w.up()
        w.rules("n0", standard_rules("0.2.0-units"))
        w.add(part=[[part]], raw=[[part]], product=[[part]], certificate=[[part, "AS9100", "2999-01-01"]])
        w.upgrade()
        revocation = {"add": {"revoked": [[part, "AS9100", "2020-01-01"]]}}
        for path in ("/facts", "/facts?skip_check=revocations"):
            print(w.http("n0", "x", "POST", path, revocation))
        w.at("rules", "upgrade")
        return None if w.show("audit", "--all").returncode == 6 else "the revoked part passes"


main(case)
