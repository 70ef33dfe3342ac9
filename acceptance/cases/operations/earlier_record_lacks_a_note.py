"""B1950: a record of 0.2.0 does not verify, since a finding's `Note` now says what else is wrong.

DOOR has TAPE from a non-member, and TAPE's bill only loops. In the control this release made the record.
"""

from _operations import Site, main
from releases import RELEASE_0_2_0, launcher_of
from world import NEW


def case(trigger: bool) -> str | None:
    with Site(launcher=launcher_of(RELEASE_0_2_0) if trigger else NEW) as w:
        w.up()
        w.rules("n0", w.cli("rules", "standard").stdout)
        w.add(
            part=[["DOOR"], ["FILM"], ["GLUE"]],
            outside=[["Tapeco"]],
            bom=[
                ["DOOR", "TAPE", "Tapeco", 1],
                ["TAPE", "FILM", "x", 1],
                ["FILM", "GLUE", "x", 1],
                ["GLUE", "FILM", "x", 1],
            ],
            certificate=[[part, "AS9100", "2099-01-01"] for part in ("DOOR", "FILM", "GLUE")],
        )
        record = w.top / "record.json"
        w.show("audit", "DOOR", "--record", record)
        w.upgrade()
        code = w.show("verify", record).returncode
        if code not in (0, 5):
            raise RuntimeError("the record could not be checked")
        return "an honest record does not verify" if code else None


main(case)
