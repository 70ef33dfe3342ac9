"""B3422: `recalls PART LOT` passes a recalled lot, though the lot is given with the very bytes that were loaded.

The accent follows its letter, as in text from a Mac's file names or a PDF. With --control it is part of its letter.
"""

from audits._week import HEADERS, day, main, need, site

HEADERS["notice"] = "id,part,maker,lot,kind,day"


def case(week, trigger):
    """The recall has a finding, or the lot is refused."""
    lot = "MA\u0308RZ-7" if trigger else "M\u00c4RZ-7"
    week.sync(
        "acme",
        part=["DOOR", "SHIM"],
        raw=["SHIM"],
        bom=["DOOR,SHIM,acme,1"],
        site_certificate=[site("acme")],
        notice=[f"N-1,DOOR,acme,{lot},cracks,{day(-9)}"],
    )
    need(week.run("acme", "recalls", "DOOR", "M\u00c4RZ-7").returncode == 6, "the notice does not count")
    return week.run("acme", "recalls", "DOOR", lot).returncode in (2, 6)


main(case)
