"""B1952: a record of 0.2.0 does not verify, since this release judges one of its parts otherwise.

DOOR has TAPE from a non-member, for which x vouches, and TAPE's bill names only itself. 0.2.0 calls that a finding, and
this release accepts it. In the control this release made the record.
"""

from _operations import Site, main
from releases import RELEASE_0_2_0, launcher_of
from world import NEW


def case(trigger: bool) -> str | None:
    with Site(launcher=launcher_of(RELEASE_0_2_0) if trigger else NEW) as w:
        w.up()
        w.rules("n0", w.cli("rules", "standard").stdout)
        w.add(
            part=[["DOOR"]],
            outside=[["Tapeco"]],
            bom=[["DOOR", "TAPE", "Tapeco", 1], ["TAPE", "TAPE", "x", 1]],
            site_certificate=[
                [holder, "AS9100", "1", "body", "2020-01-01", "2099-01-01"] for holder in ("x", "Tapeco")
            ],
        )
        record = w.top / "record.json"
        w.show("audit", "DOOR", "--record", record)
        w.upgrade()
        code = w.show("verify", record).returncode
        if code not in (0, 5):
            raise RuntimeError("the record could not be checked")
        return "an honest record does not verify" if code else None


main(case)
